# A force that had reached no bridge went out with `add`, `publish` or another force while most bridges were down

**State:** partly fixed

**Found** by reading the code, and then shown by the test. It left the gap that [the first fix](operator-interrupted-change-stays-pending.md) had closed for a majority.

**Cause.** A change counted as pending only if most bridges answered with an earlier map.

**Fix.** For a force that nobody has seen begin, one such bridge is enough. The commands refuse until `reconcile` drops the force, which now works with a minority too, or the shard is forced again.

While no bridge at all answers, the tool can see nothing, and a map that is copied by hand still carries the force. That lost a saved post on real processes. So the force now marks, in `unseen`, the seats whose copies it could not compare with the survivor's.
If one of those has a later copy, the epoch does not begin, as with backups, until the operator has seen that and forced again. Comparing the messages' times with the force's was the first idea, and would rest on the operator's clock.

**Cost.** If the force had reached only bridges that are now down, the operator must start one of them or force again. A force that is signed while its seats are down may have to be repeated, even if the later entries were never acknowledged.

**What remains.** The force still begins if the later messages are only on bridges that it unseats. Its seats cannot learn of them, and must not wait for bridges that were given up for dead. Those keep their data.
Nor is a force held back that saw all its seats and was interrupted before any had it, if it is then copied by hand.

**Test.** `TestAPendingForceDoesNotGoOutWhileMostBridgesAreDown`, and `TestAForceThatIsCopiedByHandWaitsForALaterCopyThatItNeverSaw`, which failed first. `TestAForceThatIsCopiedByHandLosesNothingOfTheBridgesThatItUnseats` is expected to fail.
