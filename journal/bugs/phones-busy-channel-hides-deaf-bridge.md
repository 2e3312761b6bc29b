# Live messages of over 8 KiB hid a deaf bridge

**State:** partly fixed

A model-run tester held up all that a phone sent to its bridge, while its channel got two posts of 10 KB a second. `history` took 34 s, although the standby was sound.

**Cause.** Every WebSocket message that ended inside a frame counted as a sign that the answer might be queued, and began every wait anew: the watchdog's, a history call's and a read's.

**Fix.** `Download` measures how long the link spends on large frames, and a wait is excused for only that time. A page still begins it anew. The Go peer made the same mistake with frames that take over 150 ms: over 800 kbit/s a read waited for as long as posts of 40 KB kept coming. `queueAhead` gives its pings the same rule.

**Options.** The tester suggested forgetting a frame's flow once it is whole. We did not try that, since a backlog of pictures on a slow link would then pass for a deaf bridge between any two of them.

**What failed.** A draft left out the start of a read's own wait, so that reads on an idle link were cancelled at once. The tester's script showed it.

**Cost.** The fuller live messages keep a link, the later its bridge is found to be deaf. On a link that they fill completely, deafness cannot be told from a queue.

**What is left.** On a link that they keep half full, a Go read takes 3.1 to 3.2 s, where promise 13 allows 2.5. `TestSlowLiveMessagesHideNoDeafBridge` is expected to fail for that, and fails outright over 3.5 s.

**Tried, and not kept.** A read moved to the standby once that had answered a later ping than the primary, while the peer itself stayed. That test then kept the 2.5 s.
But a download that began behind a real backlog moved too, and the standby's pages do not yield to the primary's live messages. Those took 13.4 s, where they take 3.2. `TestADownloadThatBeginsBehindLiveMessagesMakesNoneLate` now guards that case.

**Other tests.** `TestAReadBehindABacklogOfLiveMessagesKeepsItsBridge` and the first three tests in `sdk/js/test/held-up.test.ts`. The model now cuts large frames on fast links too, as a bridge does.
