# Deliveries are late when a queue grows on the way from the other bridges to one

**State:** fixed

A model-run tester found it by reading, and reproduced it in the simulator. All that the other bridges send to one bridge waits in a queue, which grows by a second each second, up to 6 s. Its links to peers are sound.
These are the slowest deliveries with 160 peers and four bridges, on four seeds for 0.7.0, nine before the fix, and nine or twelve after it.

| the jammed bridge | round trip | 0.7.0 | before | after |
| --- | --- | --- | --- | --- |
| another seat of the busiest channel's home | 2 ms | 2.9 to 4.0 s | 3.5 to 5.1 s | 1.2 to 2.2 s |
| the same | 300 ms | 3.5 to 5.0 s | 4.0 to 7.9 s | 2.5 to 2.8 s |
| that home's leader | 2 ms | 5.2 to 10.6 s | 4.0 to 10.6 s | 2.8 to 3.5 s |
| the same | 300 ms | 7.0 to 14.9 s | 5.8 to 15.1 s | **4.9 to 6.3 s** |

**Cause.** A bridge takes a queue on the way to every other seat for its own, and calls itself congested. It then puts its beats off, sends none out of turn, and tells its peers that no seat is better.
Those rules keep a crowd from stirring itself up ([slow is not dead](../slow-is-not-dead.md)). Here they shorten no queue, and the bridge's news of the other seats is itself seconds old.

**Fix.** A bridge counts as jammed if that queue is over 0.4 s, its own scheduler has room to spare, and no other seat says that it is congested. A bridge in a crowd should fail one of the last two conditions, and then behaves as before.
Each row includes those above it, unless it was dropped. The figures are the mean and the worst of the seeds' slowest deliveries, with the leader jammed.

| change | 2 ms | 300 ms |
| --- | --- | --- |
| None | 7.6; 10.6 s | 10.9; 15.1 s |
| A jammed bridge keeps its beats prompt, and tells its peers at once to compare it with their standbys. This is the whole gain where it does not lead. | 3.3; 4.0 s | 6.1; 9.0 s |
| Dropped: it keeps back its word that it holds a send, by which its peers had stopped looking for the next leader. A sender then waited in silence, and refused five posts. | 3.6; 5.0 s | 5.3; 5.7 s |
| It says instead that the attempt's outcome is unknown, so the sender tries both its bridges. | 3.4; 5.0 s | 5.3; 5.7 s |
| Other bridges report a change of leader to senders if the old one is behind a long queue, and not only if it is silent. | 3.2; 3.5 s | 5.3; 6.3 s |

Having senders ignore the words of an earlier term changed nothing, since the late ones had not heard of the new term.

On twelve new seeds, a jammed leader over 2 ms gave 3.0 to 4.0 s, and a jammed follower over 300 ms 2.5 to 2.9 s. Nothing was refused.

**A full bridge passed for a jammed one.** The figures above are from [the unreleased work](../unreleased-work.md). Brought over to 0.8.3, the rule got a post refused in seed 27 of `full-bridge-killed`.
A bridge at its limit of packets had a queue of 0.4 to 0.7 s while its scheduler saw room. It gave up its slack, and had its senders try again.
So a jam now begins only once a home is stale at the bridge, and only while it hears both other seats. The second condition alone did not help, nor did remembering any lack of room for as long as the queue stood.
Of 28 seeds of that scenario none is now late or refuses a post, where one broke a promise before any of this.
Twelve seeds each give 2.6 to 4.4 s for a jammed leader over 2 ms, 2.5 to 3.2 s for a follower over 300 ms, and **4.8 to 5.8 s** for a leader over 300 ms, of which seven are late.

**What that left.** Followers replaced a leader once its answers have taken 2 s, which over 300 ms is about 5 s into the jam. With 1.25 s, beside the dropped row, the mean was 4.8 s and the worst 5.4 s.
That was not chosen. It still misses, and a leader that is only busy in a storm would be replaced sooner too, which no run has tried.

**The rest.** [Seats now judge seats](../seats-judge-seats.md), and find the jammed one about 2 s into the jam. Twelve seeds of a jammed leader over 300 ms take 3.6 to 4.9 s, so there is little to spare: the election and the repeated send take most of the rest.
Just before the last change, seven seeds gave 1.2 to 1.6 s for a leader over 2 ms, and 2.4 to 2.7 s for a follower over 300 ms.

**Tests.** `TestFaultsBetweenBridgesDelayNobody` in `test/sim`. It now has the last row of the first table too. None of this was run on real processes.
