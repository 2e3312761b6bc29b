# A read of several shards failed for one that elected twice

**State:** fixed

**Found** by a model-run tester, in a recorded load over 300 ms round trips. A leader was deaf for 1.9 s, its shard had two elections, and one TypeScript call of 2,832 gave up on that shard after 7 s. Go has the same rule.

**Cause.** Once some channels have answered, a call waits for the others for as long as the bridge says that their home may only be electing, plus 1.5 s and four round trips. The bridge allowed 2.5 s at any distance, which over long round trips is one election.

**Fix.** The bridge adds six of its round trips to that home, up to another 2.5 s. Clients of 0.8.0 gain too, since they already go by its word.
Raising the clients' 1.5 s would instead have slowed every call that names a channel of a shard which has long been stalled.

**Cost.** A distant shard that has really just stalled holds a call's other channels up to 2.5 s longer.

**Test.** `TestAFarHomeIsGivenTimeForTwoElectionsBeforeItIsCalledStalled` failed first. These figures are from the unreleased work that followed 0.8.0: with real bridges on virtual time, a frozen leader and the first votes held up for 2.5 to 3.5 s, 1 call of 60 failed before and none of 60 after.
That is too few to prove the mend, and the recorded failure itself was not reproduced.
