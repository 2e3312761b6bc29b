# A bridge that missed a cold start came back, and its mark proved nothing

**State:** partly fixed

A model-run tester rolled four of five hosts back while the fifth was cut off, and saved 60 posts. When the fifth returned, `network check` passed, though 20 saved posts were gone.

**Cause.** A returning bridge compared its mark only with the shard's latest. Once the log has passed the mark's index, that shows a rollback only if the present term is later and began no further than that index.

**Fix.** Hosts that go back use terms and indices again, but not times. So a bridge also keeps the latest group time that each shard has committed, which a feed's word already had.
A seat sends its gaps ahead of its first word, and after each election. A kept time inside a gap proves the rollback, by the rule that the seats use among themselves (`Gaps.Hold`). So does a quorum's word with an earlier time, while the gap has not ended.

A seat now also asks an added bridge four more times for its proof, since that bridge's feed may find it only after the first answer.

**What failed.** Letting two marks contradict each other if they give one term different starts was not enough. Both histories may begin a term at the same index, and a further election hides the difference.

**Left.** If the hosts' clocks went back with their disks and have passed the kept time again, it lies in no gap, and only the numbers can show the rollback. A mark that 0.8.2 stored has no time until the shard's next word.
Nothing that is stored can mend those. In one run, the bridge leaves with the mark (term 2, index 50, time T), and the shard saves on to index 100. In another, the hosts resume from index 30 with their memory and clocks, and reach index 50 at T and then index 100 with other posts.
Every mark, time and gap is the same, but only the second run has lost posts. A digest of the log in each mark would tell them apart, if seats kept one for every past index. That was not built.

**Early marks.** A leader's early mark, which is all that a bridge has of the last tick, had no time either. It now has, at 9 more bytes. `TestABridgeOutsideTheShardHasAPostsMarkAsSoonAsItsSenderHasTheAck` fails without that.

**Cost.** 16 more bytes for each shard at the end of `marks.1`, where 0.8.2 does not look. One frame of 16 bytes a gap, and at most 4 KiB, for each feed and election.

**Tests.** `TestAReturningMarkProvesTheRollbackAfterMorePostsAndAnotherElection` runs real processes. It has replaced the test that was expected to fail, which wanted a verdict from two marks' numbers alone, though one sound log can have both.
The parts have `TestAFollowerThatWatchesNothingGetsEachNewGapAheadOfTheWord`, `TestTimesOutlastARestartAndTheWritesOfAReleaseThatKnowsNone` and `TestAnAddedBridgeThatFindsItsProofAfterItsAnswerStillStopsTheShard`.
`TestAReturningMarkProvesARollbackThatTookTheClocksBack` is expected to fail.
