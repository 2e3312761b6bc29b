# A killed following backup restored without its last posts, and without a word

**State:** fixed

**Found** by a model-run tester, in 2 of 114 damaged backups. Each had been killed, and had a cut or missing write-ahead log.

**Cause.** Pebble takes a log that has lost its end for one that a power cut has ended. A seat's other holders show such a loss, and a backup has none. A clean stop [already moved the log into tables](tools-follow-damaged-log-restores-short.md).

**Fix.** After each round the backup writes the shard's baton into `db/saved.1`, and syncs that before it reports the round. A database whose baton is lower than its note is damaged.
So `--follow` exits with an error, and a restore sets the database aside and needs `--empty`, as for any other damage. A restore warns if the note itself is missing or garbled, as it is in a backup of 0.8.4.

**Not taken.** A flush after each round would write a table a second. Pebble's own sequence number can be raised by the manifest alone. One count for the whole store would miss an older log that had only some shards' writes.

**Cost.** One more sync of 16 bytes for each shard and round.

**Tests.** `TestAKilledFollowingBackupThatHasLostItsLastWritesIsDamaged` and `TestAKilledFollowingBackupRestoresWhole` failed first.
