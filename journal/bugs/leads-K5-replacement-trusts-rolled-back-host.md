# `network replace` trusted a rolled-back host, and saved messages vanished with no force

**State:** fixed

A model-run tester of leads reproduced it from [K5](K5.md). The command excused a seat that had restarted and only waited for the dead bridge. But those two may have been the only ones with a message,
and the dead one's answer is what would have shown an old disk.

`replace`, `move`, `rebalance` and `publish` now refuse then. The operator starts the dead bridge, forces the shard, or vouches for the disk with `--yes`.

Trusting a third seat that stayed cleared was rejected: it cannot tell a partner's crash from its own isolation while the other two went on. Raising the epoch at every such
replacement was rejected too, since it would give the last messages new IDs and reset readers after a plain restart.

Ending the stall of one dead and one restarted bridge costs the operator that flag. Test: `TestAReplacementDoesNotVouchForADiskThatNothingVouchesFor`.

Since [seats change through the log](../seats.md), no replacement can go ahead in that stall, and `--yes` has no effect.
