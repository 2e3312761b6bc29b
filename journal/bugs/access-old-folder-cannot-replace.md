# `network replace` from an old folder said that the successor did not exist

**State:** fixed

**Found** by a model-run tester.

**Cause.** It asked the bridges without learning their map.

**Fix.** It uses `Survey`, as the other commands do.

**Test.** `TestAnOldFolderThatCannotBeWrittenReplacesABridge`, seen failing.

**Cost.** None.

**What failed.** At first, the loser of two such commands no longer always said that another had changed the map, which failed one run of CI. `TestAReplaceThatComesSecondSaysThatTheMapHasChanged` shows it.
