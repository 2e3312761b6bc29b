# An `erase` under clocks that were ahead made a later force delete the user's new posts

**State:** fixed

**Found** by a model-run tester. Two clocks were an hour ahead during an `erase`, and were then mended with a restart. The user came back and saved five posts, and the next force deleted all five.

**Cause.** An erasure covers a user's posts up to the leader's group time. In a shard where nothing was deleted, that time was in no log entry, so after the restart later posts got earlier times.

**Fix.** The leader waits until the log has passed the erasure's time, and only then stores and reports it.

**Not taken.** Dating it by the log's last entry would need no write, but would miss the posts that cut-off bridges have acknowledged since.

**Cost.** One empty entry for each shard and `erase`. A wrong time now stays in that shard's IDs, as it does after any post.

**Not repaired.** Nothing on the disks tells such an erasure by an earlier release from a right one. The changelog says who is at risk.

**Test.** `TestAnErasureUnderClocksThatWereAheadReachesNoLaterPost`, which failed first.
