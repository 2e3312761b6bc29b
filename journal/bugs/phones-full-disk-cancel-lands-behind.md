# A post that was cancelled on a full disk was published by the next start, behind later posts

**State:** fixed

**Found** by a model-run tester. History was `1 3` when the app closed, and `1 3 2` after its next start.

**Cause.** Later posts went on before the failed post's removal was stored. A denied post, or a crash before a slow removal, took the same path.

**Fix.** Every failure takes one exit, in `sending/ending.ts`. The post keeps its place until `Failures` has stored its removal. If the storage fails, `cancel` rejects, the post is `waiting`, and the removal is tried again each second. If the client closes first, the next one sends the post in its place. A second stored copy of the post, which used to be sent after a cancel, is removed with the first.

**Not taken.** Putting the post back at once would publish what the user regrets, although the disk may soon have room. Having a reused key wait until it is first would bring back [a round trip for each](record-ts-repeats-stall-posts.md).

**Cost.** The posts behind a failed one wait for one synced write, or for as long as the storage fails. A reused key can be reported before the outcomes of earlier posts.

**Tests.** Four in `endings.test.ts`: one for a slow disk, two for a full one, and one for a second copy.
