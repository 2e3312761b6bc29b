# `network replace` from an old folder said that the successor did not exist

**State:** fixed

**Found** by a model-run tester.

**Cause.** It asked the bridges without learning their map.

**Fix.** It uses `Survey`, as the other commands do.

**Test.** `TestAnOldFolderThatCannotBeWrittenReplacesABridge`, seen failing.

**Cost.** None.
