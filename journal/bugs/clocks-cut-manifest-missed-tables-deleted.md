# About one start in ten missed a cut manifest, and deleted the sound tables

**State:** fixed

**Found** by a model-run tester, who cut 10 bytes off a manifest and repeated the start.

**Cause.** The check for later batons read only the tables that Pebble had asked to remove so far. Pebble asks in the background, so the check could come first, and the removals then went through.

**Fix.** The store lists its tables before it opens, and checks each that the opened database does not name.

**Cost.** None.

**Test.** `TestEveryStartNoticesAManifestThatLacksItsLastFlush`, which failed first.
