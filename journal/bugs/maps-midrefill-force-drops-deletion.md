# After a force from a seat in mid-refill, a deletion could never be delivered

**State:** fixed

**Found** by a model-run tester of the operator's fixes. History showed the message as deleted, but a reader that had the text and was away got no deletion, and deleting it again saved none.

**Cause.** A staged deletion erases its target at once, and the force drops what is staged. An erased record is taken as proof that its deletion is in the channel.
By reading, a mending from a seat that is ahead, and a survivor's salvage from a later copy, leave the same.

**Fix.** The survivor's audit, which reads every record anyway, lists the erased messages that have no deletion. The epoch begins with a new deletion for each, from the user `operator`. The list is made from what is stored, so it covers all three ways, and a restart.
Nothing is staged once that check has begun, and it waits for a snapshot that is being installed, whose records it could have dropped.
Saving the staged deletions as they are dropped was the first idea. But the check drops them long before the epoch begins, and it would have missed the mendings.

**Cost.** The new deletion does not name who first deleted. It is dated just after the survivor's last entry. Messages that an earlier release's force left so get theirs only at another force.

**Test.** `TestAForceSavesTheDeletionOfEachMessageThatIsErasedWithoutOne`. The find's script passes.
