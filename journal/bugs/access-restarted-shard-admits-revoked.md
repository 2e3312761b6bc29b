# Bridges of a shard that was down during a revocation admitted the user when they restarted

**State:** fixed

A model-run tester of access found it. `revoke` excused a shard that was down, and a starting bridge asked only its own fellows, who had all missed it.

A shard is excused only if half of all seated bridges have saved the revocation, and a starting bridge admits nobody until it has fetched from over half, so the two sets meet (`access/reach.go`).
The cost: a bridge that restarts while half or more of the network's bridges are out of its reach admits nobody until one returns. Those that stayed up go on.

Test: `TestAShardThatWasDownAdmitsNobodyWithoutTheBansThatItMissed`, which failed first.
