# A post that a force had saved at the present time could not be deleted by the ID of its ack

**State:** fixed

**Found** by a model-run tester. A leader logged a post, and the next one committed and acknowledged it. After a force from the first, the text was served, and its deletion failed as invalid.

**Cause.** The survivor cannot prove the commit, so it gives the post a later stamp. A deletion looked for the old ID only under the same stamp, or by an alias.
[Another fix](leader-change-loses-alias.md) gave the sender's repeat an alias, but that does not help a moderator, or a sender that has restarted.

**Fix.** A seat already stores how far each such entry was moved. The leader now follows that where it finds no alias, so the fix also covers earlier forces whose postponements are stored.

**Cost.** The leader reads one more key for a deletion that names a time within a force. Nothing that is stored or sent has changed. A leader of 0.8.3 still refuses the old ID.

**Tests.** `TestAPostThatAForcePostponesIsDeletedByTheIDOfItsAck` failed first. `TestADeletionFindsEachPostponedPostByItsLoggedID` covers neighbouring stamps and two forces.
