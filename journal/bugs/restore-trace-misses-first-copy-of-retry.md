# An expired deletion does not cover the first copy of a retried post

**State:** fixed

**Found** by a model-run tester. A restore lost a post, whose retry was saved and deleted. A second restore undid a retention, from a backup with the first copy, and served its text.

**Cause.** A trace was looked up only by its stamp, and its hash covers the salt's date.

**Fix.** The trace of a message from a forced epoch also has four bytes of a hash of its device, channel and key. For a post of an earlier epoch that matches those, the seat tries each date that the retry's salt can have had.
The post is deleted only if one of them gives the trace's whole hash. The four bytes lie in a field that traces did not use, so no format changes.

**Cost.** Whoever has a bridge's disk can check a guess of such a message's device, channel and key. Beside 0.8.3, one deletion can leave two traces.

**Traces of 0.8.2 and 0.8.3** lack the four bytes, and nothing is left to compute them from. So they are tried against every post of an earlier epoch, in two steps.
A post that was handed in or repeated has kept its salt, so one hash of each post finds it, in the pass that a force makes anyway. A retry has a salt of another date, which takes about 1,400 hashes of each post for each trace. Traces within 90 s of each other share dates.
No design can shorten that, since the trace is one hash over the post and its unknown date. So a survivor finishes the search before it begins the epoch, newest posts first, and the force says what it waits for.
The search leaves out traces that have expired in the copy, and those whose history the copy has, so it runs only after a restore has undone a retention in a shard that those releases had forced. It begins again if its bridge restarts.
At first the survivor searched for only 5 s, and the text was served until the leader had found it. A second reader, a model, objected that the force could wait, which costs time in place of a leak.
Now only `network force --skip-search` leaves the rest to the seats, which go on with half a core. A force without such traces makes the same one pass over its deletions as before.

**A late trace.** A bridge that was away during the force can bring such a trace later, and the text was then served until the leader had found it. Now every seat searches, and withholds the posts of earlier epochs that it has yet to try, from the moment that its set has the trace (`store/withheld.go`).
Pages and tails of those fail as unavailable, and a preview is left out. A post that it has found stays withheld until the log deletes it. Pages that bridges have cached are dropped when the search begins, within about a second.
That costs each seat the search that only the leader made. A seat that was refilled after the force makes it again, and its reads go to the survivor meanwhile. A read of posts from before a force takes one more look at the end of the set, and any other read none.
`TestOnlyTextThatALateTraceMayCoverIsWithheldUntilItHasBeenTried` has each stage.

**Idle copies.** Spares and `damaged-N` folders heeded no traces at all, and stranded posts only a trace with their own salt. All three now go by the same index.

**Test.** `TestTheTraceOfARetryCoversThePostsFirstCopy` now runs a store's pass, with five traces that must not match. It used to ask about a first copy that was already erased, which has no text to serve and no salt to try.
`TestAnOldTraceOfARetryCoversThePostsFirstCopy`, `TestALeaderDeletesTheFirstCopyOfARetryThatLeftAnOldTrace` and `TestTracesReachSparesAndDamagedFolders` cover the rest.
`TestAForceWaitsForTheSearchByOldTracesUnlessItsOrderSkipsThat` was seen failing, with the text served. `TestAnEpochBeginsWithoutTheTextThatASearchOfSeveralTurnsHasFound` lets the search end.
