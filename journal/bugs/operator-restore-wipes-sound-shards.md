# The documented restore of one shard rolled every other shard back too

**State:** fixed

A model-run tester of the operator's tools found it. The manual's first step deleted the data on every host, and its third was `force all --yes`.

The steps now touch only the hosts that have lost their data, move it aside, and force only the shards that wait, after a preview. A backup may hold other shards too: its seats
there count as newcomers and refill from the two sound ones. The tools back that up. `force all` is refused while only some shards are stalled, and lists those. A shard does not begin from a backup while a seat has later data
([operator-restore-takes-older-backup](operator-restore-takes-older-backup.md)).

No tool can stop an `rm` on a sound host. Test: `TestOneShardIsRestoredWhileAnotherOnTheSameBridgeKeepsAllItHas`.
