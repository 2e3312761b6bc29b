# A watched head's cursor lacked its shard's ends

**State:** fixed

**Found** by a model-run tester. After a restore, a reader at a watched head was reset to the channel's start.

**Cause.** No client read the ends that bridges send with the first head of an epoch.

**Fix.** Go, TypeScript and HTTP give them with each head. Go's `Head.Ends` is exported, so that a stored marker keeps them. It costs nothing on the wire.

**Test.** `TestAWatchedHeadHasItsShardsEnds`.
