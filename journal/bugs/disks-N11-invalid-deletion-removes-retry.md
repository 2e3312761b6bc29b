# A deletion that was answered as invalid later removed a saved message

**State:** fixed

**Found** by a model-run tester. A deletion reached only the old leader's log, and a force lost its message. The call ended as `invalid`. When the old leader returned, its logged deletion removed the author's retry.

**Cause.** The Go peer took the new epoch's verdict for that of all its attempts, although one in the old epoch was still unanswered.

**Fix.** Such a send ends unknown. The error for a deleted message's key stays, since a tombstone holds in every epoch.
Voiding logged deletions would have been wrong: applying is not synced, so an acknowledged deletion can also exist only in a log.

**Cost.** A few sends that span a force end unknown, where they had a definite error.

**Test.** `TestANewEpochsVerdictDoesNotCoverAnAttemptThatTheOldOneMayHaveSaved`.

Two [related cases](verdicts-that-span-a-force.md) are open.
