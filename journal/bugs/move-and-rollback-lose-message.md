# A move and one host that went back lost an acknowledged message

**State:** fixed

**Found** by a model checker of the seats' rules, and then reproduced in the simulator. It was never seen on real programs.

**Cause.** The map decided a move, outside the shard's log. The command found all three seats sound. Before its map arrived, A and B saved a message without C. The map then gave A's seat to an empty bridge, and B's host went back to a snapshot.
B's roll call was answered by C and the newcomer, so the shard went on without the message, although A still had it.

**Fix.** A move is now a request, which the leader carries out [through the log](../seats.md). A's seat is vacated only once B and C both have every entry before that.

**Tests.** `TestAMoveAndOneHostThatGoesBackLoseNothing` lost the message before the fix. `TestAHostThatGoesBackAtAnyMomentOfAHandoverLosesNothing` tries each host at each step, and the random runs now roll disks back while seats move.
