# A drain found no heir beside a sound first seat

**State:** fixed

**Found** by a model-run tester of [the drain's fix](leaders-drain-hands-to-deposed.md), which caused it. The first seat was passed over after two pauses, and the third had a slow disk. The leader kept the lead for all 30 s of its drain. No post failed.

**Cause.** The third seat counted as a better heir, but never kept up, and so was never tried.

**Fix.** A leader that must go waits one second for a better heir, whatever holds that one up. Such a drain takes that much longer.

**Test.** `TestADrainTakesALateSeatIfTheOtherNeverKeepsUp`, which failed first.
