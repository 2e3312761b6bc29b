# Overwritten state took room for good

> **Partly replaced.** [State was redone](../state-on-main.md), so what this says of the values' tombstones, and its figures for disk, no longer hold.

**State:** fixed

**Found** by a model-run tester, who overwrote entries 150,000 times. Each write left about 650 bytes on every seat, and lengthened a force.

**Cause.** A replaced value left the disks, but its record's stub, its send key and a tombstone stayed. Only retention trimmed them, and there is none by default.

**Fix.** State logs have a horizon of their own, 35 days back. [The decision](../state-horizon.md) has the design and the figures for disk and memory.

**Limit.** A write's send key is known for at least 30 days, and no longer for ever. Callers choose their keys freely, so no bounded room can tell all old ones from new ones.

**Tests.** `TestTheRoomOfOverwrittenStateLevelsOffWithoutRetention`, `TestOverwritesLeaveEveryBridgeWithoutRetention` and `TestTrimmingWithoutRetentionChangesNoAnswer`.
