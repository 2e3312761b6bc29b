# After `erase` and a force on bridges of 0.4.0, `network check` blocked the upgrade

**State:** fixed

**Found** by a model-run tester of the fixes to the operator's tools, on the real programs.

**Cause.** A leader of 0.4.0 cannot repeat an erasure. The check tried for 30 s, and failed with the last seat's answer. The upgrade waits for a check that passes.

**Fix.** The check names that leader at once, and passes with a warning. The first check after its upgrade repeats the erasure.

**Cost.** Text that a force has brought back is served until then.

**Test.** `TestARepeatNamesAnOlderLeaderAtOnce`.

**Since then.** That test went in a8dfc1a6, when [one set of deletions](../deletions.md) replaced this code.
