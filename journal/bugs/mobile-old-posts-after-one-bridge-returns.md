# After one bridge had returned, a new mobile subscription got old posts

**State:** fixed

**Found** by a model-run tester, in [an unreleased fix](mobile-subscription-starts-late.md).

**How it showed.** One bridge was frozen or down for 45 s, while the other two went on. Phones that subscribed at it just after its return got posts that were 45 to 70 s old.

**Cause.** A follower notes a stall when it applies a message late, since its leader may have yet to tell of one. It kept that note for the whole term, also when it had only been catching up.

**Fix.** A leader's answer to a read says how far the leader has applied. Once that covers the follower's late message, the leader's stalls alone count. Ignoring a follower's note altogether was not chosen: a subscription that waits out a stall can be answered before the leader has applied the held post, and would miss it.

**Cost.** One optional field between seats. A leader of 0.9.0 does not send it, so its followers keep their notes, and can still bring old posts during a rolling upgrade.

**Tests.** `TestABridgeThatHasCaughtUpBringsANewSubscriptionNoOldPost` and `TestAFollowersLateCommitCountsOnlyUntilItsLeaderHasAppliedAsMuch`.
