# On a bridge that is full of reads, two downloads shut a TypeScript client's subscription out

**State:** open

**Found** by a model-run tester of [the bound on reads](slow-readers-pass-memory.md), which caused it. Three bridges of 256 MiB had 300 slow readers. A client at 1 Mbit/s began three long reads of history, and then subscribed to a channel of three posts.
In 45 s its handler got no event, not even `stalled`, for 3 of 3 clients. With bridges of 0.8.3 the posts came in 1 s. A Go peer got them in 3.6 to 5.0 s, against 1.8 to 2.5 s.

**Cause.** A full bridge lets a link have two reads, whatever they are for. The downloads keep both, and the subscription's read is refused for as long as they last.

**No fix was tried.** A client could pause a download when its subscription's read is refused.

**Test.** `TestTwoDownloadsLeaveALinkRoomToSubscribeOnAFullBridge` is expected to fail.

**The bound stays,** although the tester advised undoing it. Without it, slow readers took such a bridge to 455 MiB, which under a real cap would end it for all its peers.
