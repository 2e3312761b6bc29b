# One death stalls a shard while another seat changes hands

**State:** partly fixed

**Found** by a model-run reader, and shown in the simulator. The leader logs the Vacate of a seat that is moving, and the third holder dies. A minute later the shard has no leader. It goes on once that holder returns.

**Cause.** A Vacate acts once it is logged, so the leader no longer counts the leaving holder, and cannot commit without the third.

**Fixed.** The fault did not have to come after the Vacate. On a quiet shard the leader went by heartbeats. So it logged one beside a holder that had been switched off up to 300 ms before, or whose disk had hung at any time since the last entry. It now logs an empty entry first, and the Vacate only as the third holder's answer to that arrives. A move takes one more round trip and sync.

**Left.** A holder that dies between that answer and the newcomer's clearing, a few round trips and syncs later, still stalls the shard. These were weighed on paper, and not built.

| option | what decided it |
| --- | --- |
| Count the leaving holder again | It is the model's flaw `vacatedStillCounts`, and loses a message to one rollback. |
| The leader logs that it takes its Vacate back | It covers only the first round trip, and only a follower's death. If the leader dies, the third holder cannot know that the Vacate was not committed. Once it is, the shard is a pair until the Fill. |
| One entry that swaps the holders, committed by a majority of the old three and of the new three | It should close the window. But Raft would need a fourth voter, and the roll call, the model and a rolling upgrade would each need new rules. |

**Tests.** `TestAMoveWaitsForAThirdHolderThatHasFailedUnnoticed` failed first, for both faults. `TestAShardOutlivesADeathWhileAnotherSeatChangesHands` is still expected to fail.
