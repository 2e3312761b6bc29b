# An outbox published a post again after it had expired

**State:** partly fixed

**Found** by a model-run tester, with the mobile client. The Go and TypeScript outboxes had it too.

**How it showed.** Under a retention, a post was saved and its acknowledgment lost. The app came back after the expiry, and a subscriber got the post as seq 1 and as seq 2.

**Cause.** A send key goes with its message, and the outboxes repeated a post in doubt at any age.

**Fix.** A post in doubt fails as maybe saved, once its doubt is as old as its channel's retention less 45 s, and at least 15 s old. The retention comes from the map, so this also works with bridges of 0.9.0. After a restart, Go counts from the time of the post's file, and TypeScript from its salt's. No format changes.

Keeping the keys for longer was not built. It changes what every seat applies, keeps traces of expired messages, and still ends at some age.

**A regression.** A second tester found that this also failed a post that was written offline and never sent, if the program started again after the retention. TypeScript now marks each post that is made offline as unsent, and under a retention each that may queue behind another. Go gives a new post's file a fixed date in 1990, and the real time just before its first send under a retention. Such a channel's posts wait for a connection, since a kill would leave an offline send looking like one that had left. A field in the file would have needed a new format.

**Cost.** A post in doubt needs the user's decision, also if it was never saved. Under a retention, a marked post takes one more sync before it leaves, which in Go is every post. A Go post there also waits for the bridge's welcome, and does not hurry the dial. Go syncs once more for each post that is written offline.

**The home judges too.** The map cannot show a retention that was set or lifted in the client's absence. So the repeat of a post that has been in doubt for over 15 s carries `doubted_ms`. If its key is free and the shard's cutoff has reached that time, the leader answers `outlived`, and the post fails as maybe saved. That is decided before the log, so it needs no feature level. Go now dates its files by the network's time, which no user can set back, and dates them without a retention too. That costs two fields on the wire, and one call without a sync for each Go post.

Without a retention, TypeScript at first did not store that an offline post had left, so a retention that came later could still have it published twice. It does now, which writes such a post a second time. Go had [a narrower gap](go-offline-post-fails-as-maybe-saved.md).

TypeScript also failed a restored post that had never left, while slow mode held it back. Only a post that an earlier run has sent, or that has an unanswered attempt, is now judged.

**Through a bridge of 0.9.0,** which drops `doubted_ms`, the post was still published twice. An attempt with that field now asks for feature level 3, so such a bridge refuses it. The client then reads the channel from the time of the doubt. If any of that has expired, the post fails as maybe saved, and otherwise it goes again without the field. That costs such a repeat a second and two round trips, only while a bridge runs 0.9.0. Reading first in every case would have slowed the repeats on upgraded networks too.

A retention under those 15 s has [an entry of its own](short-retention-repeats-post.md).

**What is left.** A post that 0.9.0 stored has no mark, so it fails as maybe saved after the retention, though it may never have left. Nothing in its file could tell. Through a bridge of 0.9.0, a user who may post but not read can still publish twice, since nothing that such a user may ask tells of the expiry. Failing all such repeats would end every post that an outage of 15 s had left in doubt.

**Tests.** `mobile/expiry_test.go`, `mobile/oldbridge_test.go` and `sleep.test.ts`. `TestKnownAnUnsentPostOfAnOlderReleaseIsSentAfterTheRetention` and `TestKnownAUserWhoMayNotReadPublishesOnceThroughAnOldBridge` are expected to fail.
