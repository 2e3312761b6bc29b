# A mobile subscription after a stall got every post since an earlier stall

**State:** fixed

**Found** by a model-run tester, in [an unreleased fix](mobile-subscription-starts-late.md).

**How it showed.** A shard stalled twice, 65 s apart. Phones that subscribed just after the second stall got all posts since before the first.

**Cause.** A shard keeps one span for all stalls that are under 10 minutes apart, and moved a start back past the whole of it.

**Fix.** It also keeps the calm time before the last stall. A start after that goes back only past the last stall.

**Cost.** Two optional fields between seats. The stalls before the last still count as one, so a subscription that began in one of them, and is placed only after a later one, can bring the posts between them.

**Test.** `TestAGuessGoesBackOnlyPastTheStallsThatItMayLieIn`.
