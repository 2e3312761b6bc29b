# Eight tails that catch up through one bridge get a twentieth of what four get

**State:** fixed

**Found** by a model-run tester of the readers, on the real programs.

**Cause.** A shard kept four walks, so with five tails each answer began with a survey of all channels.

**Fix.** Walks are bounded by their memory, 128 MiB as before. They share the room to read ahead, and that is dropped before any walk is.

**Cost.** With 10,000 channels that is about 50 tails for each seat. Beyond that they still evict each other.

**Test.** `TestManyTailsThatTakeTurnsEachKeepTheirWalk`. The find holds.
