# A deletion that had ended as invalid could still remove a retry of its message

**State:** fixed

**Found** by a model-run tester, who read the code. Tests then showed two ways in which it happened.

**First cause.** The old epoch logs a deletion, and its answer is lost. A force then loses the deletion together with its message. The Go peer tries again in the new epoch, is told that no such message exists, and ended the call as `invalid`, which says that it saved nothing.
But the first attempt is still in the old log. When a bridge with that log returns, or a second force begins from it, the deletion counts, and it also removes the author's retry.
The same held for a post whose key a rival had taken in the new epoch: it ended as `key_reused` in both clients, although the old epoch may have saved and delivered it.

**Fix.** What one epoch decides does not cover an attempt that is unanswered in another. A Go send then ends unknown, and a TypeScript post fails with `maybeSaved`. The error for a deleted message's key stays, since a tombstone holds in every epoch.
A stored TypeScript post does not say to which epoch an earlier run has sent it. So in a shard that has ever been forced, its `key_reused` has `maybeSaved` too.

Voiding the logged deletion would have been wrong. Applying is not synced, so a deletion that was acknowledged can also exist only in a log, and it must outlast the force.

**Second cause.** A force gives the rest of the survivor's log new IDs, so it lets a deletion there find its message under any later epoch, by time and `seq`. Seats that apply the same entry in the ordinary way do not.
If clocks had gone back with the first force, a retry could get its lost message's time and `seq`. A deletion of the lost ID then failed at the leader, and succeeded when a second force began from a follower that had not applied it.

**Fix.** A survivor does that only for a deletion that names the epoch of its own log.

**Limit.** A call that has ended unknown stays unknown after a force. A repeat of it gets `invalid` while the channel lacks the message, and that answer speaks only for the repeat. No bridge can tell whether one that is away has logged the first call.

**Tests.** `TestANewEpochsVerdictDoesNotCoverAnAttemptThatTheOldOneMayHaveSaved`, `TestASecondForceDoesNotTurnAnInvalidDeletionOnARetry`, and "a new epoch's code leaves open what the old one did" in TypeScript. All failed first.

**Since then.** `TestASecondForceDoesNotTurnAnInvalidDeletionOnARetry` and "a new epoch's code leaves open what the old one did" went in 518c9a57, with [the unreleased work](../unreleased-work.md). Commit f05bfba8 has that tree.
The product has [the released fix of the same bug](disks-N11-invalid-deletion-removes-retry.md), with `TestANewEpochsVerdictDoesNotCoverAnAttemptThatTheOldOneMayHaveSaved`.
