# One bridge's failed first start stalled every shard of a new network

**State:** fixed

A model-run tester of disks found it, with a full disk or a kill while Pebble made its first files. The next start took any file in `db/` for a database, called it damaged and set it aside. No shard begins empty beside such a folder.

A `db/` with nothing but the lock, the first manifest and a format marker has never taken data, and is now made anew. A backup is never treated so.

It costs nothing. `TestAFirstStartThatIsCutShortLeavesNoDamage` cuts a first start at every file operation.
