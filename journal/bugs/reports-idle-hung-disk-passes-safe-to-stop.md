# `/safe-to-stop` said 200 beside a hung disk in a quiet shard

**State:** fixed

**Found** by a model-run tester. The restart that followed stalled the shard. `/readyz` and `network check` passed too. By reading, so did a stop beside a bridge that was waiting for its turn to drain.

**Cause.** A seat's proof that it keeps up is a confirmed read, which touches no disk.

**Fix.** A bridge syncs its store when a fellow, a command or `/readyz` asks how it is. Its seats count as out of touch once that sync has taken 1.5 s, or 3 s for `/readyz`, which waits only 0.2 s for it. So the first probe of `/readyz` after a disk hangs still passes.
A sync every second was the other option, but an idle store's write-ahead log would then grow without end.
A fellow that has been told to stop counts as gone, unless the asker has claimed the turn itself.

**Test.** `TestAHungDiskInAQuietShardFailsTheProbes` and `TestABridgeThatWaitsToDrainMakesAStopUnsafeButKeepsNoOtherFromItsTurn`, both seen failing.

**Cost.** One sync for each probe, and never two at once.
