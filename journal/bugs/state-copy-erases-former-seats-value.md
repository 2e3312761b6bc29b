# Copying a value forward erased it in data that a force could begin from

> **Partly replaced.** [State was redone](../state-on-main.md), so what this says of the values' tombstones, and its figures for disk, no longer hold.

**State:** fixed

**Found** by a model-run tester who read the code, and reproduced with a force from a former seat. An entry that nobody had touched for nine weeks had no value afterwards.

**Cause.** The index took the leader's copy for a write that replaced the value, and gave the original a tombstone. Former seats, fallback copies and held backups then purged it, though they would never get the copy.

**Fix.** The tombstone now says that the value was only copied, and such data keeps it. The copy has the same send key and salt, so its own tombstone purges the original when the value really ends.

**Two more cases** were left at first, and were then reproduced and mended.

- If a force had given the entry's message a new ID, the leader put that into the copy's send key, and nothing linked the two records. The copy now keeps its key. The log accepts the earlier ID of a message that lies before the horizon, and the leader still refuses it in a user's write.
- A `damaged-N` folder lost the original, since its records are looked up by their times. The original's tombstone leads from that time to the send key, and so to the end of the last copy. So the folder now keeps the value, and its bridge keeps the tombstone of every copying for as long as it has such a folder. If damage destroys one of those after the other bridges have let it go, ended text can stay in the folder.

**Tests.** `TestAFormerSeatKeepsAValueUntilItsCopyEnds`, `TestAFormerSeatKeepsACopiedValueAboutARenamedMessage` and `TestDamagedDataKeepsAValueUntilItsCopyEnds`, which all failed first.

**Since then.** `TestAFormerSeatKeepsACopiedValueAboutARenamedMessage` and `TestDamagedDataKeepsAValueUntilItsCopyEnds` went in 518c9a57, with [the unreleased work](../unreleased-work.md). Commit f05bfba8 has that tree.
