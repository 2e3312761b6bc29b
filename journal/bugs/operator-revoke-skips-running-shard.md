# `revoke` succeeded while a running shard had not saved it, and the user went on posting there

**State:** fixed

A model-run tester of the operator's tools found it, across a partition between two shards. The bridge that took the revocation excused every shard that it did not hear from.

The caller hands it to such a shard's bridges itself. It succeeds only if two of them save it, or if all that have not refuse the connection, which shows that they are not running.
The cost: while two bridges of a shard are silent, as after a power cut, the call fails after 12 s, although the revocation holds everywhere else. A peer of 0.3.0 cannot make that check, so its call fails while any shard is down.

Test: `TestARevocationReachesAShardThatTheOthersCannotOrElseFails`, which failed first.

Excusing a shard proved unsafe, and was removed: see [bans-rejecting-firewall-excuses-shard](bans-rejecting-firewall-excuses-shard.md).
