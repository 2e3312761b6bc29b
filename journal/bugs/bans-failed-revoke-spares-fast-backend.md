# While one shard was silent, `shardline revoke` spared a fast backend's grants in every shard

**State:** fixed

A model-run tester of this round's access fixes found it, as a hole in the fix of [K15](K15.md). The command signed its later revocation only after the first had succeeded, and a failed one was not noted for a restore.

It signs a later one as soon as any bridge tells of a faster clock, and notes every revocation that a bridge has saved. That cost nothing.

Test: `TestARevokeThatMissesAShardFailsAndHoldsInTheOthers`, which failed first on both counts.
