# Live messages of over 8 KiB hid a deaf bridge

**State:** fixed

A model-run tester held up all that a phone sent to its bridge, while its channel got two posts of 10 KB a second. `history` took 34 s, although the standby was sound.

**Cause.** Every WebSocket message that ended inside a frame counted as a sign that the answer might be queued, and began every wait anew: the watchdog's, a history call's and a read's.

**Fix.** `Download` measures how long the link spends on large frames, and a wait is excused for only that time. A page still begins it anew. The Go peer made the same mistake with frames that take over 150 ms: over 800 kbit/s a read waited for as long as posts of 40 KB kept coming. `queueAhead` gives its pings the same rule.

**Options.** The tester suggested forgetting a frame's flow once it is whole. We did not try that, since a backlog of pictures on a slow link would then pass for a deaf bridge between any two of them.

**What failed.** A draft left out the start of a read's own wait, so that reads on an idle link were cancelled at once. The tester's script showed it.

**Cost.** The fuller live messages keep a link, the later its bridge is found to be deaf. On a link that they fill completely, deafness cannot be told from a queue.

**Test.** `TestSlowLiveMessagesHideNoDeafBridge`, `TestAReadBehindABacklogOfLiveMessagesKeepsItsBridge`, and the first three tests in `sdk/js/test/held-up.test.ts`. The model now cuts large frames on fast links too, as a bridge does.
