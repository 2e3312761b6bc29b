# A map with a higher version is taken to have every earlier change

**State:** fixed

**Found** by a model-run tester, who read each comparison of versions after the map had become facts that merge, and then reproduced three cases on running bridges.

**Cause.** A map's version is the highest serial of its facts. A map can therefore have a high version and lack an earlier change: because two changes crossed, or because somebody passed on only one late fact.

**Harm.**

- A home refused a post under an issuer that it did not list only if the forwarding bridge's version was no higher than its own. A bridge that had missed the issuer's drop, and had a later change from another folder, got up to 100 of 100 waiting posts of that issuer's user saved as its cut ended.
  The first attempts to show this failed, because the test's links outlasted the cut and delivered the news first.
- Bridges that have lost their maps wait for the version that their data has seen. A guest without a grant sent them only the newest `whole` fact. They then went by their old map, whose retention deleted a saved message.
- Such bridges did not wait at all if they were given a map that an old folder had signed since. All five saved messages were deleted.

**Fix.** A home refuses every post under an issuer that it does not list. If the home is the one that is behind, the sender's next attempt succeeds, since the same link brings it the map.
A bridge that waits for a lost map takes from a peer or a guest only a map whose `whole` fact matches it. The greeting between seats, and a command's check that no other has overtaken it, now compare digests too, though no harm was shown there.

No comparison can help in the third case, since a later map that includes the lost one and a map that crossed it have the same kind of version. That was at first taken for a limit, but the bridge only had to keep more.
The database now has the map itself, stored before any seat runs under it. A bridge that finds more there than in its notes begins its start again with the merged map. This costs one synced write for each change of the map.

**Limit.** A database that an earlier release last wrote has only the version. If most bridges lose both copies of their maps at the very upgrade, any map with a higher version ends their wait.

**Tests.** `TestABridgeWithALaterChangeGivesAndTakesNothingForADroppedIssuersUser`, `TestBridgesThatHaveOnlyTheirDatabasesLoseNoChangeToAnOldFoldersLaterMap` and `TestBridgesThatHaveLostAMapWhichTheirDataHasSeenWaitForIt`.
