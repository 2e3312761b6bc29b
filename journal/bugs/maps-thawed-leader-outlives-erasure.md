# A force from a thawed leader saves posts that a user made after being revoked and erased

**State:** open

**Found** by a model-run tester of the operator's fixes. The leader is paused and cut off, with the user's peer. After the revocation it wakes, and logs 20 posts, which end unknown. The other two disks are then lost.

**Cause.** A leader counts its followers' silence in ticks, which stand still in a pause. The force replays those posts, and the repeated erasure spares what is later than the first. A new `erase` removes them.

**Tried.** Nothing was built. A leader that has been paused should take no sends until a follower has answered something that it sent afterwards. Erasing the whole replayed end instead would delete the posts of a user who was let back.

**Test.** `test/known/run maps-thawed-leader-outlives-erasure`, which is expected to fail.
