# Bridges of a shard that was down during a revocation admitted the user when they restarted

**State:** fixed

A model-run tester of access found it. `revoke` excused a shard that was down, and a starting bridge asked only its own fellows, who had all missed it.

A shard is excused only if most seated bridges have saved the revocation, and a starting bridge admits nobody until it has fetched from most, so the two sets meet (`access/reach.go`).
A first form let half excuse a shard and made a starting bridge ask over half. Then neither half of an even network could restart alone, and a rollback test that does so stalled. The first seat of shard 0 breaks the tie, so its half can.
The cost: a bridge that restarts while most seated bridges are out of its reach admits nobody until enough return. Those that stayed up go on. In a network of two shards on six bridges, that is so for shard 1 while all of shard 0 is down. The alternative was to fail every revocation while any shard is down.

Test: `TestAShardThatWasDownAdmitsNobodyWithoutTheBansThatItMissed`, which failed first.

Excusing a shard proved unsafe, and was removed: see [bans-rejecting-firewall-excuses-shard](bans-rejecting-firewall-excuses-shard.md).
