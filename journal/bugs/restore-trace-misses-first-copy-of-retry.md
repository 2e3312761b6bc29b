# An expired deletion does not cover the first copy of a retried post

**State:** fixed, but the search by a trace of 0.8.2 or 0.8.3 can take days

**Found** by a model-run tester. A restore lost a post, whose retry was saved and deleted. A second restore undid a retention, from a backup with the first copy, and served its text.

**Cause.** A trace was looked up only by its stamp, and its hash covers the salt's date.

**Fix.** The trace of a message from a forced epoch also has four bytes of a hash of its device, channel and key. For a post of an earlier epoch that matches those, the seat tries each date that the retry's salt can have had.
The post is deleted only if one of them gives the trace's whole hash. The four bytes lie in a field that traces did not use, so no format changes.

**Cost.** Whoever has a bridge's disk can check a guess of such a message's device, channel and key. Beside 0.8.3, one deletion can leave two traces.

**Traces of 0.8.2 and 0.8.3** lack the four bytes, and nothing is left to compute them from. So they are tried against every post of an earlier epoch, in two steps.
A post that was handed in or repeated has kept its salt, so one hash of each post finds it, in the pass that a force makes anyway. A retry has a salt of another date, which takes about 1,400 hashes of each post for each trace. Traces within 90 s of each other share dates.
No design can shorten that, since the trace is one hash over the post and its unknown date. So a survivor searches for 5 s before it begins the epoch, and the leader goes on with half a core, newest posts first. The text is served until it is found.
The search leaves out traces that have expired in the copy, and those whose history the copy has, so it runs only after a restore has undone a retention in a shard that those releases had forced. It begins again if its bridge restarts.
Making the force wait for it would stall a large shard for days.

**Idle copies.** Spares and `damaged-N` folders heeded no traces at all, and stranded posts only a trace with their own salt. All three now go by the same index.

**Test.** `TestTheTraceOfARetryCoversThePostsFirstCopy` now runs a store's pass, with five traces that must not match. It used to ask about a first copy that was already erased, which has no text to serve and no salt to try.
`TestAnOldTraceOfARetryCoversThePostsFirstCopy`, `TestALeaderDeletesTheFirstCopyOfARetryThatLeftAnOldTrace` and `TestTracesReachSparesAndDamagedFolders` cover the rest.

**A second reader,** a model, agrees that no design shortens the search, but not that the text must be served meanwhile. The force could wait for the search, and let the operator choose to go on without it. That is a guessed 40 lines, and costs time in place of a leak.
So this is a trade, and stays an open bug. It takes a trace of 0.8.2 or 0.8.3, a forced shard, and a restore that undoes a retention.
