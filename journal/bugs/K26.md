# Overload is accepted and delivered late, where it should be refused

**State:** partly fixed

**Found** in load runs ([surges](../surges.md)): the first second of thirty times the posts (25 s), a flood that fills a small network's processors (up to 19 s), and ten times what a shard can save on half a core (5.9 s).

**Cause.** Admission sees a home's log and the network's budget. A queue in front of the home is seen only by the senders, and they made it worse:

1. They took it for loss, and repeated their oldest send on both links three times a second. The repeats alone were more than the bridge could take.
2. Their patience ended at 1.5 s, so with a longer queue every flight stalled.
3. Each kept four posts in flight, however late the answers. Once the queue outlasted an attempt's 3 s, nothing was saved again.
4. A flight that grew by a few percent counted as widening, which put off the refusal of all that waited behind it. With only the first cause mended, such posts took 10 s.

**Fix.** A near sender trusts an unanswered attempt until it is 1.5 s old, on either link. Patience is 3 s once a word has really taken over 1.5 s. After a word that took over 3 s, one post is in flight.
Only brisk widening puts a refusal off. The TypeScript sender has the first three, and refuses nothing.

In `sendsim`, 200 floods offer 7,000 posts a second beside 100 polite users, on seed 1:

| the bridge's time for an attempt | before: slowest; unknown; polite posts saved | after |
| --- | --- | --- |
| 1 ms | 4.4 s; 0; 2,545 | 3.2 s; 0; 2,545 |
| 1.5 ms | 6.0 s; 0; 2,515 | 4.5 s; 0; 2,543 |
| 2 ms | 12.1 s; 1,199; 414 | **5.0 s**; 0; 2,470 |
| 3 ms | 3.0 s; 12,370; 217 | **8.8 s**; 0; 1,505 |

**Cost.** An attempt that is lost without a word from its bridge is repeated on its own link after 1.6 s, where it was after 0.3 s. The first hedge is as early as before.
In the simulator, five kinds of single fault took as long as before, on 16 seeds each.

**Test.** `TestAFloodThatFillsABridgesProcessorIsRefusedOrOnTime` in `test/sim/sendsim`, and the transcripts `stall` and `crowded-bridge`.

**Second fix.** [A send's age now counts from its sender](../send-age.md). In that table the last two rows fell to 2.6 s, and they are now part of the test.
On real processes, thirty times the posts on three bridges with one core took 3.5 to 4.8 s, and ten times what they can save 4.0 to 5.07 s.

**Still open.**

- Bridges that are starved as well. Beside two busy loops on their core, thirty times the posts took 8 to 18 s, against 23 s before. Peers then leave living bridges, and the sends that they had in flight cannot be refused.
  `TestAFloodOfAStarvedBridgeIsRefusedOrOnTime` is expected to fail: at 6 ms for each attempt, a post takes 11.3 s and 762 end unknown. Its model has the starved bridge, but no peers that leave it.
- Receivers whose processors are full. The audit's `phones-flooded` on four cores, where it needs six, took 7.0 s at 0.4.0 and 9.8 s before the first fix.
- Thirty times the posts has not been run again with 50,000 peers.

**Tried, and not kept.** The first form (6d5c2a7) was reverted. It doubled any slow word into its patience, and counted trust from the stall's start, so after answers of 1.4 s a lost attempt waited too long, which `waiting.test.ts` forbids.
Trust for 3 s on the other link gave 4.8 s at 2 ms, but `sender.test.ts` wants an attempt on each link every 2 s. Refusing the line after any word of over 1.5 s would refuse after an election too, and left the polite posts as late.
One post in flight as soon as words take 1.5 s refused three times as many polite posts at 2 ms.
