# One flipped bit in a stopped following backup made its restore drop sound messages

**State:** fixed

**Found** by a model-run tester of the operator's tools. A bit flipped in the write-ahead log of a following backup that had stopped cleanly. The restore succeeded with 10 of 100 posts.

**Cause.** `Store.Close` left up to a memtable only in the newest write-ahead log, where Pebble takes damage for a crash. A stopped bridge's folder was no different.

**Fix.** `Close` flushes first. It does not if the disk lacks room, since a failed flush ends the process, or if the flush would wait for a compaction. A database that is being set aside is closed as it is, so that a recovery has its logs.

**Not covered.** The newest log of a bridge that was killed, or closed without that flush, is still read as after a power cut. A following backup [now notices that loss](killed-backup-restores-short.md). A running one still scrubs only its tables.

**Cost.** A stop writes out the memtables, which the next start used to do.

**Test.** `TestAClosedStoreHasNothingOnlyInAWriteAheadLog`, which failed first. Two more in `close_test.go` cover a full disk and a manifest that has lost this flush. The find holds, with all 100 posts.
