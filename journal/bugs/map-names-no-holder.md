# A shard was out of reach for good once the map named none of its holders

**State:** fixed before any release had it

**Found** by the simulator, in 1 of 2,000 runs, and then reproduced on running bridges by a model-run tester. Nothing was lost.

**Cause.** The map asked for two moves at once, while the third holder went back to an old disk and was vacated. The commands refuse two moves at once, but a reconciled fork can have them.
The map's three bridges then took each other for the holders, and waited for an operator. The real holders told their record only to bridges that spoke to them, and a record from a stranger was ignored.

**Fix.** A leader tells its record to every bridge that the map wants and that has no seat. A bridge takes a stranger's record only if its roll call has found no log at all of an epoch that is known to have begun.
Taking any bridge's record would have been simpler, but would let one stolen key take every shard.

**Test.** `TestAShardFollowsAMapThatNamesNoneOfItsHolders`, which failed first.
