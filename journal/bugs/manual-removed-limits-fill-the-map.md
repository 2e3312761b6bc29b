# Removed channel limits filled the map, until no shard could be forced

**State:** fixed

A model-run tester set and removed limits in about 4,300 channels. At 2 MiB, `network add`, `set --issuer` and `force` all failed.

**Cause.** A removal is a fact, which nothing dropped. Only the limits in force were counted.

**Fix.** Once such facts take 512 KiB, or the map is short of room, any change signs `swept`. That voids every earlier fact on a channel, in Go and in TypeScript, and the limits in force are signed again. So the next command mends a full map. New limits may not take the room that a force of every shard needs.

**Cost.** A sweep wins over an earlier change of a limit that it crosses. A node of 0.8.0 keeps the swept facts, and so exchanges its map at each connection.

**Weighed and left.** Reusing a removed limit's subject for another channel would need no new rule in readers, but crossing changes would then collide.

**Not mended.** By arithmetic, a network of close to 4,096 shards with long bridge names can still pass 2 MiB if every shard is forced. That needs shorter facts for shards.

**Tests.** `TestRemovedLimitsAreSweptAndDoNotComeBack`, `TestAMapThatIsFullOfRemovedLimitsCanBeForced`, `TestLimitsLeaveRoomToForceEveryShard`, and `TestAStoredSweepStillVoidsWhatItDid`, whose maps the TypeScript client reads too.
