# A force from a thawed leader saved posts that a user made after being revoked and erased

**State:** fixed

**Found** by a model-run tester of the operator's fixes. The leader is paused and cut off, with the user's peer. After the revocation it wakes, and logs 20 posts, which end unknown. The other two disks are then lost.

**Cause.** A leader counts its followers' silence in ticks, which stand still in a pause and are slow on a starved machine. The force replays those posts, and the repeated erasure spares what is later than the first.

**Fix.** Sends wait at a leader that has heard no follower for 1 s, by a clock that also counts a pause or a sleep. The next word may have lain in a socket all that time, so they go on only once a follower has confirmed a read
that was asked for afterwards. If the leader resigns instead, they are turned away. That needs nothing new of a follower. The tester's script served 16 posts before, and none now.

Erasing the whole replayed end instead would delete the posts of a user who was let back.

**Cost.** After such a silence, sends take one more round trip. A leader that is cut off while it runs still logs for 1 s, which is within the 2 s that a revocation may take.

**Test.** `TestALeaderThatMayHaveBeenReplacedLogsNoSend`, which failed first for a paused and a starved leader, and `TestASendWaitsOneRoundTripMoreAfterAllWerePaused`.
