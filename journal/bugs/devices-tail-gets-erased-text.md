# After a successful `erase`, a resumed tail got the user's text

**State:** fixed

**Found** by a model-run tester. The posts had expired, and had not been swept.

**Cause.** `erase` deletes nothing from before the cutoff, and [a tail reads past that](record-restore-tails-deleted-text.md).

**Fix.** A tail gets an expired post as erased if the shard's set has an erasure that covers it. The leader has that before the command returns. A follower has it only after its next merge.

**Test.** `TestATailGetsNoExpiredTextOfAnErasedUser`, seen failing.

**Cost.** One lookup for each expired post that a tail reads.
