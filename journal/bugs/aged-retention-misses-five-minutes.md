# Turning retention on left expired text on the disks for over 5 minutes

**State:** fixed

**Found** by a model-run tester of large fleets. With 10.5 million messages from a year, the disks were free of expired text only after 705 s, and their use first rose.

**Cause.** The sweep looked up and deleted each message and its send key singly, although whole periods had expired.

**Fix.** A seat drops the tables of a backlog without reading them, and deletes the send keys afterwards. The same store now takes under 50 s. See [old stores](../aged-stores.md#retention).

**Cost.** The hashes of expired send keys can stay for some minutes longer than the text.

**Tests.** `TestABacklogGoesWithoutBeingRewritten`, `TestDroppingPeriodsLeavesWhatSweepingThemWould` and `TestABacklogGoesWhereverThePowerFails`.
