# A force from a `damaged-N` folder saved deletions for posts that had only expired

**State:** fixed

**Found** by a model-run tester. Five posts expired in such a folder, retention was turned off, and the force saved five deletions by "operator".

**Cause.** The folder's purge blanks deleted and expired posts alike. A survivor takes an erased post for a deleted one unless it lies before the copy's `expired` cursor, which only former seats and spares had.
A former seat also lost that cursor when it wrote a spare and took it back.

**Fix.** A blanked post that no tombstone covers has expired, so the survivor moves the cursor past it. It stops before the first post that has its text, so a lost tombstone can cost no message. A spare now includes the cursor.
A note in the folder would be exact, but would do nothing for folders that are purged already.

**Cost.** Such a force reads the copy once more. If the purge had been cut short, blanked posts that follow one with text still get deletions.

**Tests.** `TestARecoveryInventsNoDeletionsOfPostsThatHaveExpiredInTheFolder` and `TestASpareOfAFormerSeatRemembersWhatHadExpired`.
