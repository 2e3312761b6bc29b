# On a bridge that is full of reads, two downloads shut a TypeScript client's subscription out

**State:** fixed

**Found** by a model-run tester of [the bound on reads](slow-readers-pass-memory.md), which caused it. Three bridges of 256 MiB had 300 slow readers. A client at 1 Mbit/s began three long reads of history, and then subscribed to a channel of three posts.
In 45 s its handler got no event, not even `stalled`, for 3 of 3 clients. With bridges of 0.8.3 the posts came in 1 s. A Go peer got them in 3.6 to 5.0 s, against 1.8 to 2.5 s.

**Cause.** A full bridge lets a link have two reads, whatever they are for. The downloads keep both, and the subscription's read is refused for as long as they last.

**Fix.** When a full bridge refuses a read, the link's oldest read ends at its next whole page, if it has had a second. Its client asks for the rest a second later. So a link's reads take turns, with any client, and the bound is as before.

Pausing a download in the client was not built, since both clients would need it. A third place for short reads would have added to the memory that is over the bound.

**Cost.** Each turn costs a download a new request. Which waiting read gets the free place is luck.

**Test.** `TestTwoDownloadsLeaveALinkRoomToSubscribeOnAFullBridge` failed first. It used to ask for a third place, and now asks that a third read is answered within three tries.
