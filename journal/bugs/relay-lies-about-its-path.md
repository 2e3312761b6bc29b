# A relay that lies about its path hides depth and cycles

**State:** a limit, which costs only time

**Found** by reading, and since reproduced on the mesh's core. A parent leaves itself out of its path, and is then taken as a child under a second key.

**Cause.** Only the parent vouches for its path.

**Why it was not fixed.** A child cannot tell a root that is slow from one that is fed by a second device of its owner's, further down. Both show the same path, so checking or signing paths would not help.
The lie gains no more than withholding does. At the first beat that names a message which the child lacks, it asks its bridge, and repeated repairs cost the parent its place.

**Why it gives no wrong answer.** `internal/peer/mesh` reads a path only to refuse a parent or a child, to report its depth, and to time the ladder and count its repairs. None of that decides what is delivered.

- A run is delivered only if it continues the peer's own hash chain up to a bridge's seal. So a cycle can bring nothing twice, out of order or forged, and a run that comes round again is dropped as old.
- A peer learns that it is behind from its bridge's beats, which pass no relay. So a cycle cannot make silence pass for "nothing new".
- Revocations reach each relay from its own bridge too, wherever it stands in a tree.
- A path of `MaxDepth` or more is refused, so the claimed depth that lengthens the ladder's wait is bounded. Every peer of a cycle or a deep tree has its own ladder, so the waits do not add up.

A liar can therefore delay only the peers that it could delay by withholding, and no longer.

**Tests.** `TestAHiddenCycleEndsAfterTwoRepairs` hides a cycle, and shows that the relay asks its bridge for each message, gets it, and leaves the parent. The simulator's `relays-lie` includes false paths, and checks every promise.
`TestAParentCannotHideACycle` was expected to fail, and is gone. It at first used one key, and a model-run tester showed that refusing the parent's own key made it pass. That would not stop a liar with two.

**A second reader,** a model, agrees. What a peer delivers rests on its own chain and its bridge's beats, and never on a path. So the lie causes no loss, wrong answer or leak, and needs no excuse.
