# A change of the map succeeded though only one bridge had taken it

**State:** fixed

**Found** by reading, as [what another fix left](map-held-by-one-holder-is-lost.md).

**Cause.** The quorum was checked before the change was handed out, and never after.

**Fix.** `checkQuorum` now runs again on the bridges that have taken the change. If they are too few, the command fails, keeps the change in the folder and says to publish it.

**Test.** `TestAChangeThatOnlyOneBridgeTakesIsNoSuccess`, seen failing.

**Cost.** None.
