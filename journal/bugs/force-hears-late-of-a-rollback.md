# A force first said that nothing was known to be lost, and then refused

**State:** partly fixed

**Found** in the soak of `TestAShardThatAnAddedBridgeHasStoppedStaysSoUntilItIsForced`, in 2 of about 60 runs. The command stopped the shard, lost nothing, and asked to be repeated.

**Cause.** Until a force has been signed, a bridge told its past terms only if they contradicted each other. The added bridge had entry 25 of the lost term 2, and entry 68, which began term 4.
Only the seats knew that term 3 had begun at entry 7. So the command saw the lost history only in its second survey, after the operator had accepted less.

**Fix.** A bridge also tells them if it has proof of a rollback, or a seat that one has stopped.

**Cost.** Up to 16 more marks in the answer, for such a shard.

**Left.** If the seats have neither, as when a bridge that was always in the map brings the proof, they can still keep back the term between. The force must then be repeated. Asking for all terms in a force's first survey would end that.

**Test.** The test above meets the case only when an election falls between the stops of two seats. It passed 90 of 90 runs with the fix. `TestASeatWithoutProofTellsTheTermThatShowsARollback` has those marks, and is expected to fail for what is left.
