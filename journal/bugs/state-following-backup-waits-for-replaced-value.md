# A following backup waited for good for a value that had been replaced since a force

**State:** fixed

**Found** by a model-run tester, before the release. Its advice was to restore from it, which would have lost later posts.

**Cause.** It keeps its old copy until the new one has every post, and a replaced value never comes.

**Fix.** A later write to the entry counts too. My first fix asked the index and passed its test, but the backup asks while the records are only staged, which the index does not know. The test now stages them.

**Test.** `TestASpareWithAValueThatAForceHasLostIsRedundantOnceThatIsReplaced`, seen failing first.
