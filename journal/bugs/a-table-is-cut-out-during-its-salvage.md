# A table was cut out while a force's survivor was salvaging it

**State:** fixed

**Found by** two runs of the tests under `-race` at a load over 100.

**How it showed.** `TestASurvivorsBadBlockCostsNothingThatAnotherSeatHas` and `TestASurvivorGivesUpNothingThatASpareHas` found a `damaged-1` folder. Nothing was lost, but such a folder is from before the force, so it stays until an operator deletes it.

**Cause.** Each read of a bad block makes Pebble search for a flipped bit. A salvage that takes 1.2 s with free processors took 23 to 26 s. The 10 s after which a table that nobody mends is cut out ran on meanwhile, and the cut then made the same slow reads again.

**Fix.** The 10 s begin again while the survivor's first salvage is at work on every damaged table. They run as before while it waits for another seat or an operator, searches folders of damaged data, or tries again after an error.

**Test.** `TestATableIsNotCutOutWhileTheSurvivorSalvagesIt` failed three times of three without the fix.

**Cost.** Compactions can wait for one salvage, as they already do for one ordinary mending.

**Two tests were wrong in the same runs.**

- `TestAFormerSeatsDamagedTableHoldsUpNoPurge` took any `damaged-N` folder for a copy that was given up, though a cut rightly makes one after 10 s. It now asks the store whether it holds the shard.
- `TestAnEmptyNewcomerEndsNoDoubt` left a stopped bridge's port open, so the leader waited for 300 ticks of silence, which a starved seat stretches up to eightfold. The port now refuses, as a real one does.

**What failed.** With 20 test processes on four cores, some of these tests still ran out of their 60 s of patience.
