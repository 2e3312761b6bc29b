# After an import, a cleared value returned at a restore, or stayed stranded for good

**State:** fixed

**Found** by a model-run tester. The value had a first ID from a forced network.

**Cause.** The import kept that ID's epoch, and a clearing reaches no higher epoch than its own.

**Fix.** A value's first ID gets epoch 0. A post's stays, and an erasure reaches it by its present ID.

**Cost.** An imported value's first ID differs from the exported one, in its epoch.

**Test.** `TestAValuesFirstIDLosesTheOldNetworksEpoch`.
