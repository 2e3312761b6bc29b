# A force that had reached no bridge went out with `add`, `publish` or another force while most bridges were down

**State:** partly fixed

**Found** by reading the code, and then shown by the test. It left the gap that [the first fix](operator-interrupted-change-stays-pending.md) had closed for a majority.

**Cause.** A change counted as pending only if most bridges answered with an earlier map.

**Fix.** For a force that nobody has seen begin, one such bridge is enough. The commands refuse until `reconcile` drops the force, which now works with a minority too, or the shard is forced again.

**Cost.** If the force had reached only bridges that are now down, the operator must start one of them or force again. Dropping it then forks the map.

**What remains.** While no bridge at all answers, `add` and `force` sign on top of the folder's map, and a host that is given a copy by hand spreads the force. That is also how hosts that were rolled back are forced before they start, and nothing tells the two apart.

**Test.** `TestAPendingForceDoesNotGoOutWhileMostBridgesAreDown`.
