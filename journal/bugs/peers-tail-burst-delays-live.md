# A burst in many shards made a tailing peer's live messages 9 to 12 s late at 2 Mbit/s

**State:** fixed

**Found** by a model-run tester of the clients' fixes. It came from the fix of [apps-tail-of-many-shards-late](apps-tail-of-many-shards-late.md), before which they took 5.0 to 5.4 s.

**Cause.** A request used to hold three times what it was likely to bring. With shares it held only as much, so the whole room could queue ahead of live messages.

**Fix.** The answer is limited to a third of the share. The find takes 5.1 s again, and the tail of 128 shards still 3.2 s.

**Cost.** With many shards, a picture of over 24 KB takes one more request.

**Test.** `TestMoreRequestsAtOnceBringNoLargerBurst`, which fails with the third put back. A test that timed the messages on a narrow link told the two apart only half the time, and was not kept.

## A second round

Quiet shards still widened the room whatever the link, so 1.3 MB could come at once, and the promises had an exception up to 2 Mbit/s.

**Fix.** The bridge gives a link one answer at a time, with its kernel's queue short, as it does pages. It fetches no more for one than the link has carried in a second, or 64 KiB. That serves older peers too.

| the club's slowest message | before | after |
| --- | --- | --- |
| 2 Mbit/s, 60 KB in each of 64 shards | 4.8 s | 1.0 s |
| 600 kbit/s, 60 KB in each of 32 shards | 13.9 s | 1.6 s |
| 600 kbit/s, 32 of 60 KB in one shard | 7.4 s | 3.4 s |
| 512 kbit/s, 130 KB in each of 16 shards | | 3.0 s |

**What failed.** At first a peer gave up on the answers that waited their turn, and asked again, so a burst took 18 s in place of 9. An answer that has waited a second now says that there is more, which every release takes for a busy link.

**Cost.** That is one more request. Up to 6 MiB of answers wait for a link outside the memory that backlogs share. At 200 Mbit/s the tail was no slower. Under about 512 kbit/s, or behind a proxy that buffers, live messages are still late, as behind any catch-up.

**Test.** `TestOnASlowLinkLiveMessagesPassATailThatLosesNoTimeByIt`, which failed first.
