# A bridge that missed a cold start came back, and its mark proved nothing

**State:** fixed

A model-run tester rolled four of five hosts back while the fifth was cut off, and saved 60 posts. When the fifth returned, `network check` passed, though 20 saved posts were gone.

**Cause.** A returning bridge compared its mark only with the shard's latest. Once the log has passed the mark's index, that shows a rollback only if the present term is later and began no further than that index.

**Fix.** Hosts that go back use terms and indices again, but not times. So a bridge also keeps the latest group time that each shard has committed, which a feed's word already had.
A seat sends its gaps ahead of its first word, and after each election. A kept time inside a gap proves the rollback, by the rule that the seats use among themselves (`Gaps.Hold`). So does a quorum's word with an earlier time, while the gap has not ended.

A seat now also asks an added bridge four more times for its proof, since that bridge's feed may find it only after the first answer.

**What failed.** Letting two marks contradict each other if they give one term different starts was not enough. Both histories may begin a term at the same index, and a further election hides the difference.

**With the clocks.** If the hosts' clocks went back with their disks and have passed the kept time again, it lies in no gap. Every mark, time and gap can then be the same as in a shard that lost nothing.

| option | |
| --- | --- |
| A digest of the log in each mark | Seats would have to keep one for every past index. |
| A random name for each term | It misses machines that resume with their memory, and go on in the same term. |
| The ID of the shard's last message | The home must search all its channels for it, for every bridge, just after a fault. |
| That ID and its channel | Built. The store already has every message, and judges cursors by them. |

Each word and early mark names the newest message that the seat has applied, and `marks.1` keeps it. After its start, or a silence of 2 s, a bridge asks the home about it as a reader after that ID would, before it keeps a later one.
A `reset` in the same epoch is proof (`bridge/lastmessages.go`). A seat of 0.8.4 names no message but answers the question, and a bridge of 0.8.4 ignores both new parts. A message that has expired since proves nothing, and is not missed either.
It first asked with a cursor, which has only the millisecond. The test then failed in 7 of 32 runs, in which its sender gave the same number the same millisecond again. An ID has the time to 15 ns.
It costs about 22 bytes and a channel's name in each word and for each shard in the file, and one lookup for each shard after a silence. A seat that has applied no message since its start names none, so the bridge keeps the last that it had heard of.

**Early marks.** A leader's early mark, which is all that a bridge has of the last tick, had no time either. It now has, at 9 more bytes. `TestABridgeOutsideTheShardHasAPostsMarkAsSoonAsItsSenderHasTheAck` fails without that.

**Cost.** 16 more bytes for each shard at the end of `marks.1`, where 0.8.2 does not look. One frame of 16 bytes a gap, and at most 4 KiB, for each feed and election.

**Tests.** `TestAReturningMarkProvesTheRollbackAfterMorePostsAndAnotherElection` runs real processes. It has replaced the test that was expected to fail, which wanted a verdict from two marks' numbers alone, though one sound log can have both.
The parts have `TestAFollowerThatWatchesNothingGetsEachNewGapAheadOfTheWord`, `TestTimesOutlastARestartAndTheWritesOfAReleaseThatKnowsNone` and `TestAnAddedBridgeThatFindsItsProofAfterItsAnswerStillStopsTheShard`.
`TestAReturningMarkProvesARollbackThatTookTheClocksBack` now runs five bridges in one process, in place of made-up marks, and fails if the bridge does not ask. `TestAReturningMarkProvesNothingAgainstAShardThatHasOnlyRestarted` has the other side.
