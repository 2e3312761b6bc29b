# Deliveries are late when a queue grows on the way from the other bridges to one

**State:** open

A model-run tester found it by reading, and reproduced it in the simulator. All that the other bridges send to one bridge waits in a queue, which grows by a second each second, up to 6 s. Its links to peers are sound.
These are the slowest deliveries of four seeds, with 160 peers and four bridges.

| the jammed bridge | round trip | 0.7.0 | 0.8.0 |
| --- | --- | --- | --- |
| another seat of the busiest channel's home | 2 ms | 2.9 to 4.0 s | 3.0 to 4.3 s |
| the same | 300 ms | 3.5 to 5.0 s | **4.1 to 6.4 s** |
| that home's leader | 2 ms | 5.2 to 10.6 s | **3.6 to 8.8 s** |
| the same | 300 ms | 7.0 to 14.9 s | **6.0 to 14.3 s** |

**Cause** of the second row, traced in its slowest seed. A bridge takes a queue on the way to every other seat for its own, and calls itself congested.
It then tells its peers for 2 s that no seat is better (`betterElsewhere`). After that it sends no beat out of turn (`tellOutages`), so they wait for an ordinary one, which slack can put 2.8 s away.
Peers used to judge this themselves, and a far peer left sooner. The leader's rows were not traced.

**Why it was not fixed.** Both rules keep a crowd from stirring itself up ([slow is not dead](../slow-is-not-dead.md)), so a change needs the rig's crowds to be run again.
One to try: beat out of turn when the bridge's own writes do not wait, and the better seat is not congested.

Tests, expected to fail: `TestKnownLateness/jammed-follower` and `jammed-leader` in `test/sim`. They also check that nothing is lost, repeated or misordered.
