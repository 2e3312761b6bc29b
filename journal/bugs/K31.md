# Phones are late in the audit's `phones`, `phones-flooded` and `throttled`

**State:** open

The audit showed it: up to 1 s late alone, and 14 s on shared cores ([seeds 601 and 602](../audit-seeds.md#seeds-601-and-602), [surges](../surges.md#the-audit-on-new-seeds)).

**Cause.** The guess was the client's own processor time, since one phone caught up at about 1,000 messages a second. That was wrong. With `FileStorage`, a live message of 1 KB costs it 0.09 to 0.16 ms.
It kept up with 700 a second on a core that it shared with 20 busy programs, at worst 0.4 s behind.

In one traced run of `phones-flooded` with seed 602, on three cores where it wants six, four phones lived 203 s in all, and were up to 28 s late. They used 34 s of processor time, and waited 64 s for a core.
For 118 s, which overlap those, they were inside the write that hands each event to the audit. That write blocks, so that a kill loses nothing, and the audit's process also runs the flooders.
So most of this lateness is the audit's own, on a machine that is too small. Go peers were late in that run too. `phones` and `throttled` were not traced.

**Tried, and not kept.** Having the audit parse each reply once left the phones in that write for 89 s of 180, and 19 s late.

**What is left, and why.** A client that gets less processor time than its messages need falls behind, and loses nothing. No fix is possible in the client, which must check and deliver each message.
Only a home could refuse posts for the sake of its slowest reader, and then any reader could stop a channel. See [K26](K26.md) and [K28](K28.md).
The bridges' [scheduler](../scheduler.md) merges a slow link's pushes, but cannot see a phone's processor, since its kernel acknowledges on time.

**Test.** `test/known/run K31`, which is expected to fail. Beside 60 busy programs on its core, the phone was 27 and 36 s behind. Its control was 0.1 s behind.
