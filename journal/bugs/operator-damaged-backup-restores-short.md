# A backup with one bad bit in its manifest restored short, and nothing said so

**State:** fixed

**Found** by a model-run tester of the operator's tools. One bit was flipped near the end of a quiet backup's manifest. The restore and `network check` passed, and 200 of 300 messages were gone.

**Cause.** A backup flushes first, so its manifest's last record names the tables with all that is new. Pebble takes a bad last record for a crash, and deletes those tables. Both batons go back together, so they agree.

**Fix.** No crash has touched a backup, so its manifest must name its newest table. A bridge checks that read-only, before it first opens one, and otherwise sets it aside whole as damaged. The force is then refused, and the operator takes another copy.

A checksum in the `BACKUP` file would not have covered the backups that exist. Asking that every table be named would refuse a backup that was copied over an earlier one.

**Cost.** One more opening at a restore. Such a backup no longer yields its older part.

**Test.** `TestABackupWithADamagedManifestIsWholeOrRefused`, which failed first, and `TestTablesThatARestoreHasNoNeedOfAreNoDamage`. The find's script holds, also with `--cut`.
