# The check between two bridges of an upgrade from 0.8.4 never passed, if the network had ever been forced

**State:** fixed

**Found** by a model-run tester. A scripted upgrade halted among mixed releases.

**Cause.** Holders of 0.8.4 cannot answer a sifting, and an unsifted copy failed the check.

**Fix.** While any bridge is that old, the check warns and says why. Retiring the bridge is still refused.

**Cost.** While a bridge of 0.8.4 runs, the check passes beside an unsifted copy, with a warning.

**Test.** `TestAnUnsiftedCopyIsOnlyAWarningWhileABridgeIsTooOldToAnswer`.
