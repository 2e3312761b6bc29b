# Idle copies were deleted or overwritten without a comparison

**State:** fixed

A model-run tester brought a bridge back after a force. Healing gave it a seat, and it discarded the only copy of ten posts. A former seat's data, half a copy and a restored backup were also deleted as soon as the shard looked whole, even if a rollback had lost what they held.

**Cause.** Three cleared holders passed for proof that they had the copy's messages. A learner emptied any data of an earlier epoch, and the planner did not know who had some.

**Fix.** Every copy without a seat is a `leftover`. Its bridge sends the holders the last ID and hash of each channel, a page at a time, and each holder that a quorum has confirmed says whether it has those records. An error proves nothing.
A copy goes only when all three vouch for it. A backup, or a copy from before a force, stays even then. A bridge lists in its vitals the copies that a seat could harm, and healing and `network rebalance` pass it over. `network move` and `replace` refuse.
The learner also ignores healing's move by itself, since a leader of an earlier release does not read that list. If such a copy is set aside as damaged, its folder stays too.

**Options.** Comparing the heads at one time, as seats do, cannot judge staged records or a copy from another epoch. Barring every copy from before a force would have cost healing a bridge even after a force that lost nothing.

**Cost.** A vacant seat can wait for an operator while the only free bridge keeps such a copy. `network move --discard-copy` gives it up. During an upgrade, a former seat's data stays until all three holders can vouch.

**Left.** A bridge that a force itself seats gives its old copy up once it has refilled, and so does a holder that is restored from before a force. Unapplied log entries of the present epoch are not compared, since a dead leader's are rightly dropped.
A `damaged-N` folder is never compared. It stays only if its bridge knew of such a copy before the damage.

**Tests.** `TestACopyWithAMessageThatARollbackLostIsNotDeleted`, `TestHealingOverwritesACopyFromBeforeAForceOnlyIfTheForceLostNothingOfIt`, `TestNoSeatGoesToABridgeThatKeepsAnOldCopyOfTheShard` and `TestOnlyAnOperatorsWordMovesASeatOntoAKeptCopy`.
