# A snapshot of many small channels took minutes on a busy network

**State:** fixed

**Found** in a run of `commonhall` on real two-core hosts. A seat that had been frozen for 20 s needed 217 s to catch up, and its shard had no spare copy meanwhile.

**Cause.** A transfer's window halves while a queue stands, down to one piece. Each channel is a piece, and each user's read markers are a channel of a few hundred bytes. So it sent one of those in each round trip.

**Fix.** The window is never under 64 KB. Such transfers then took 12 and 84 s. [Full bridges](../full-bridges.md) has more.

**Cost.** Small pieces can add 64 KB to a narrow link's queue, which is a quarter of what one large piece already could.

**Test.** `TestSmallPiecesShareARoundTripBehindAQueueThatIsNotTheirs`.
