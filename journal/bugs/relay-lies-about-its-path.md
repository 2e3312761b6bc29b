# A relay that lies about its path hides depth and cycles

**State:** open

**Found** by reading, and since reproduced on the mesh's core. A parent leaves itself out of its path, and is then taken as a child under a second key.

**Cause.** Only the parent vouches for its path.

**Why it was not fixed.** A child cannot tell a root that is slow from one that is fed by a second device of its owner's, further down. Both show the same path, so checking or signing paths would not help.
The lie gains no more than withholding does. At the first beat that names a message which the child lacks, it asks its bridge, and repeated repairs cost the parent its place.

**Test.** `TestAParentCannotHideACycle` is expected to fail. It at first used one key, and a model-run tester showed that refusing the parent's own key made it pass. That would not stop a liar with two.
`TestAHiddenCycleEndsAfterTwoRepairs` shows the recovery, and the simulator's `relays-lie` includes false paths.
