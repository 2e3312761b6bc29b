# A force that had reached no bridge went out with `add`, `publish` or another force while most bridges were down

**State:** fixed

**Found** by reading the code, and then shown by the test. It left the gap that [the first fix](operator-interrupted-change-stays-pending.md) had closed for a majority.

**Cause.** A change counted as pending only if most bridges answered with an earlier map.

**What was tried.** One bridge that answered without the force was made enough to hold it back. A map that was copied by hand still carried it, and lost a saved post on real processes.
So the map named the bridges whose copies the command had not seen, and the survivor asked them just before it began. Comparing the messages' times with the force's would have rested on the operator's clock.
That still lost messages if those bridges were out of reach, or if the command had seen them and was then interrupted.

**Fix.** A map no longer begins an epoch: only [a running command's order](../online-force.md) does. The earlier rules are gone.

**Cost.** A force needs all three seats to be running, and one that is cut short must be repeated.

**Tests.** `TestAForceThatIsCopiedByHandLosesNothingOfTheStoppedBridgesThatItUnseats`, which failed before, `TestAForceThatNoBridgeTakesIsNotInTheFolder`, and those in `internal/bridge/orders_test.go`.
