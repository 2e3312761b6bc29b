# One death stalls a shard while another seat changes hands

**State:** partly fixed

**Found** by a model-run reader, and shown in the simulator. The leader logs the Vacate of a seat that is moving, and the third holder dies. A minute later the shard has no leader. It goes on once that holder returns.

**Cause.** A Vacate acts once it is logged, so the leader no longer counts the leaving holder, and cannot commit without the third.

**Fixed.** The fault did not have to come after the Vacate. On a quiet shard the leader went by heartbeats. So it logged one beside a holder that had been switched off up to 300 ms before, or whose disk had hung at any time since the last entry. It now logs an empty entry first, and the Vacate only as the third holder's answer to that arrives. A move takes one more round trip and sync.

The window after that was also far longer than it had to be. The leader told the new record only to holders, so the newcomer learned of the vacancy at its next tick. It is now told at once.
In the simulator, with 1 ms for a message or a sync, a death up to 100 ms after the Vacate stalled the shard, and now one up to 16 ms does. Only the time of a message changes, so no rule of safety is touched.

**Left.** A holder that dies in those few round trips and syncs still stalls the shard. These were weighed on paper.

| option | what decided it |
| --- | --- |
| Count the leaving holder again | It is the model's flaw `vacatedStillCounts`, and loses a message to one rollback. |
| The leader logs that it takes its Vacate back | It covers only the first round trip, and only a follower's death. If the leader dies, the third holder cannot know that the Vacate was not committed. Once it is, the shard is a pair until the Fill. |
| One entry that swaps the holders, committed by a majority of the old three and of the new three | It should close the window. But Raft would need a fourth voter, and the roll call, the model and a rolling upgrade would each need new rules. |

**Tried, in the model:** one entry that swaps the holders, with three voters. [The patch](../seats-swap.patch) has each variant, with one rollback on four hosts.

| variant | result |
| --- | --- |
| The leaver counts until the swap is committed, which would close the first round trip | Loses a message. The leaver helps to elect and commit, and a later roll call no longer asks it. |
| The same, with no post logged meanwhile | One term gets two leaders. |
| The leaver stops counting at once, and its word alone clears the newcomer | One term gets two leaders, if the newcomer goes back after it has voted. |
| The same, but only for the process that the swap names | Safe in 17.8 million states. |

The last would leave only the swap's own round trip open. It was not built, since it needs a new entry, a new answer and a feature level, and still does not close the window.

**Tests.** `TestASeatChangesHandsWithinAFewRoundTrips` failed first. `TestAMoveWaitsForAThirdHolderThatHasFailedUnnoticed` failed first, for both faults. `TestAShardOutlivesADeathWhileAnotherSeatChangesHands` is still expected to fail.
