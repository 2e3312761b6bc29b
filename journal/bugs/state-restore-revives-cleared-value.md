# A restore brought back a value that had been cleared or erased

> **Partly replaced.** [State was redone](../state-on-main.md), so what this says of the values' tombstones, and its figures for disk, no longer hold.

**State:** fixed

**Found** by reading the code, and reproduced by a model-run tester in two ways.

1. A backup had a value. That was replaced, and the entry was then cleared. After a restore, the entry had the first value again.
2. A restored shard copied an old value forward. A clearing or an erasure from before the restore arrived afterwards, and the copy stayed.

**Cause.** A clearing's tombstone named only the entry's last value. And a copy has a later time than its original, so it passed for a write from after the clearing or the erasure.

**Fix.** A clearing that a shard lacks now reaches all of its entry's earlier values, in the pass that carries erasures out. There, a copy also counts under its original's time, which it finds in the original's tombstone. The tombstone of a deleted value covers a later record with exactly the same salt and text, so a copy that is under way goes too.

**Two more cases** were left at first, and were then reproduced and mended.

- A copy [got another send key](state-copy-erases-former-seats-value.md) if a force had given its entry's message a new ID.
- The original's tombstone went about 36 days after the copying, and a later erasure then missed the copy. A bridge now keeps the first record's tombstone for as long as it stores a copy, and passes it on to new seats. That costs one tombstone for each copied value. Such a tombstone no longer holds its send key after a force, or the value could never be copied again.

**Limit.** A copy's record does not say that it is one. So if all seats lose that tombstone to damage, an erasure from before a restore misses the copy. Erasing the user again reaches it.

**Tests.** `TestARestoreBringsNoValueBackThatWasReplacedAndThenCleared`, `TestALateClearingOrErasureReachesAValueThatHasBeenCopiedForward`, `TestALateClearingOrErasureReachesACopyAboutARenamedMessage` and `TestAnErasureReachesACopyHoweverLateItComes`, which all failed first.

**Since then.** `TestALateClearingOrErasureReachesACopyAboutARenamedMessage` and `TestAnErasureReachesACopyHoweverLateItComes` went in 518c9a57, with [the unreleased work](../unreleased-work.md). Commit f05bfba8 has that tree.
