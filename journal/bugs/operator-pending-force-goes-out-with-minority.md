# A force that had reached no bridge went out with `add`, `publish` or another force while most bridges were down

**State:** partly fixed

**Found** by reading the code, and then shown by the test. It left the gap that [the first fix](operator-interrupted-change-stays-pending.md) had closed for a majority.

**Cause.** A change counted as pending only if most bridges answered with an earlier map.

**Fix.** For a force that nobody has seen begin, one such bridge is enough. The commands refuse until `reconcile` drops the force, which now works with a minority too, or the shard is forced again.

While no bridge at all answers, the tool can see nothing, and a map that is copied by hand still carries the force. That lost a saved post on real processes. So the force now marks, in `unseen`, the seats whose copies it could not compare with the survivor's.
If one of those has a later copy, the epoch does not begin, as with backups, until the operator has seen that and forced again. Comparing the messages' times with the force's was the first idea, and would rest on the operator's clock.

The force also names, in `unseated`, the bridges that it takes seats from without having seen their copies. The survivor asks them just before it begins, and waits for the operator if one has a later copy.
Having those bridges speak up by themselves was the first idea. They learn of the force at the same moment as its seats, so that would be a race.

**Cost.** If the force had reached only bridges that are now down, the operator must start one of them or force again. A force that is signed while its seats are down may have to be repeated, even if the later entries were never acknowledged.
An unseated host that neither answers nor refuses delays the epoch by 3 s.

**What remains.** The force still begins if the later messages are only on bridges that it unseats, and those are out of reach at that moment, or run 0.5.0 or older. No fix is possible for the first: its seats see exactly what they would if the bridges were dead, which is what a force is for. Those keep their data.
Nor is a force held back that saw all its seats and was interrupted before any had it, if it is then copied by hand. Its seats cannot tell it from one for which the operator has seen the later copy and given it up.

**Test.** `TestAPendingForceDoesNotGoOutWhileMostBridgesAreDown`, `TestAForceThatIsCopiedByHandWaitsForALaterCopyThatItNeverSaw` and `TestAForceThatIsCopiedByHandWaitsForALaterCopyOnABridgeThatItUnseats`, which failed first. `TestAForceThatIsCopiedByHandLosesNothingOfTheStoppedBridgesThatItUnseats` is expected to fail.
