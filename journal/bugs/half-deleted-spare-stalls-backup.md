# A spare that 0.8.0 had half deleted stalled a following backup after its upgrade

**State:** fixed

**Found** by a model-run tester, before any release had it. A following backup of 0.8.0 was killed while it deleted its spare after a force, and was started with the new program. It copied nothing more of that shard, and advised a restore from the worthless spare.

**Cause.** Since [another fix](clocks-read-error-deletes-spare.md), tables without a note count as damage. But 0.8.0 deleted the note first. A seat that has a copy of its own drops its spare unread, and a following backup did not.

**Fix.** The migration to format 8 deletes a spare without a note if the shard has a copy beside it. Without a copy the tables may be the last ones, so they stay, and count as damage.

**Cost.** None was seen.

**Test.** `TestAnUpgradeDeletesASpareWithoutANoteOnlyBesideACopy`, which failed first.
