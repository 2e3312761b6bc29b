# A force ignored that its survivor had lost its map, and an old retention deleted the restored messages

**State:** fixed

A model-run tester restored a following backup whose `maps` file was cut short, and forced from an old folder. All ten messages expired, and a dropped issuer's user connected.

**Cause.** A following backup's store had only the version of its map. Any higher version ended the bridge's wait for that map, and so did a force's order.

**Fix.** A following backup keeps the map in its store. A store that has only the version waits for a map with a fact of that version, or with a retention that was stated since (`Map.Follows`). A note keeps that wait over a restart. Until it ends, the command refuses to force, and the bridge refuses an order.

**Cost.** If later changes have replaced every fact of the lost version, even the right map does not end the wait, and the operator must state the retention again.

**What failed.** At first the right folder's `network publish` was ignored. Merged with the old folder's change, its map had no one signature over the whole, which a waiting bridge asks of strangers. A command with a mandate is now no stranger.

**What is left.** The note is written just after the store opens. A crash between the two can lose the wait of a store from an earlier release.

**Test.** `TestAHigherVersionFromAnOldFolderDoesNotMakeUpForALostMap`.
