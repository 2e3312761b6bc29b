# An outbox published a post again after it had expired

**State:** fixed

**Found** by a model-run tester, with the mobile client. The Go and TypeScript outboxes had it too.

**How it showed.** Under a retention, a post was saved and its acknowledgment lost. The app came back after the expiry, and a subscriber got the post as seq 1 and as seq 2.

**Cause.** A send key goes with its message, and the outboxes repeated a post in doubt at any age.

**Fix.** A post in doubt fails as maybe saved, once its doubt is as old as its channel's retention less 45 s, and at least 15 s old. The retention comes from the map, so this also works with bridges of 0.9.0. After a restart, Go counts from the time of the post's file, and TypeScript from its salt's. No format changes.

Keeping the keys for longer was not built. It changes what every seat applies, keeps traces of expired messages, and still ends at some age.

**Cost.** Such a post needs the user's decision, also if it was never saved. Go cannot tell whether an earlier run has sent a post, so one that was written offline also fails, if the program starts again only after the retention. TypeScript can, at one more sync for each post that is written offline under a retention.

**What is left.** A TypeScript post that was stored offline without a map that has the retention also fails as maybe saved, though it never left. The client goes by the map that it has, which can be older than a retention that was set or lifted in its absence. Go goes by the device's clock. A retention under a minute leaves an attempt less than its 45 s to arrive.

**Tests.** `TestAPostThatMayHaveExpiredIsNotPublishedAgain` and `sleep.test.ts`.
