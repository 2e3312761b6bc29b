# A higher map that release 0.7.0 had signed in an old folder passed for a lost one

**State:** fixed

**Found** by a model-run tester, in one run. Bridges whose stores knew only their map's version expired posts by the old folder's retention.

**Cause.** [The wait for a lost map](access-force-overrides-lost-map.md) ended at any map of format 1 or 2 with a higher version. Release 0.7.0 numbers a map by the clock when most bridges are away, so an old folder's is higher too.

**Fix.** Such a map counts only if it has the lost version, or names it in its `lineage`.

**Cost.** A rightful map of format 1, or one that is over 32 changes later, no longer ends the wait. The operator must then state the retention again, as the bridge's message says.
The store has nothing but the number, so another map with exactly that number still passes. Release 0.7.0 counts up by one only when most bridges have shown their maps, so that needs a folder of an even earlier release, or a map changed by `up`.

**Tests.** `TestAMapOfAnEarlierFormatStandsOnlyForThoseThatItWasMadeFrom`, which failed first. `TestAHigherVersionFromAnOldFolderDoesNotMakeUpForALostMap` shows what running bridges do while they wait.
