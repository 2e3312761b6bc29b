# A send that had failed could pass in the replay of a purged folder

**State:** fixed

**Found** by a model-run tester, who asked whether [a folder's logged deletion](folder-keeps-only-deletion.md) can be one that was refused or denied.

**Why it mostly cannot.** Grants, limits and age are checked before the log. The right to delete, expiry, the key and the order are checked when an entry is applied, and a replay uses the same code.
A sender reports a refusal only when each attempt has failed in one of those places, or a leader has vouched that it expired unsaved.

**Cause.** A send names the salt of the post before it. A purge overwrites a deleted post's salt in a `damaged-N` folder, so the replay let any salt stand for it.
A send behind a repeat of that post names another salt. It fails as out of order, and its next attempt can be refused. After a force, the replay still carried it out. In a test of the store, such a deletion removed its message.

**Fix.** The post's tombstone has a hash of its salt, and the replay now asks that. A recovery's posts go through the same code.

**The limit,** for folders that a release up to 0.8.4 has purged, since [later ones keep the salt's tag](force-cannot-know.md). A post that the purge has overwritten because it expired, because its user was erased, or because a later repeat of it was deleted, may have no tombstone of its own. Nothing then shows its salt.
The replay drops the unapplied sends behind it, so a force from that folder can lose some that were acknowledged, and does not count them among its losses.
A post that is itself overwritten keeps its place as an erased record, even if it had failed. Dropping it would change the IDs of other users' later posts, and void their deletions.

**Tests.** `TestAFoldersLoggedDeletionThatFailedStaysVoid` has six deletions that fail and three that pass. Only the one behind a repeat went wrong before.
`TestAFoldersLoggedDeletionIsVoidBehindAPostWhoseSaltIsUnknown` has the cases without proof.
