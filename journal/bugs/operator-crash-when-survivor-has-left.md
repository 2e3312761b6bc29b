# A bridge with a copy from before a force crashed when it took the survivor's seat

**State:** fixed

**Found** by a model-run tester, on the real programs. After a force, `network move` gave the survivor's seat to a bridge that still had the old epoch. That bridge panicked, and again at every start. No release had it.

**Cause.** [A seat that may keep its posts](../kept-posts.md) looked up the survivor's seat, and the map no longer gave it one.

**Fix.** That design was undone. Its patch has this mended.

**Cost.** A force [waits for a whole copy](aged-force-stalls-for-whole-refill.md), as in 0.11.1.

**Test.** `TestABridgeWithACopyFromBeforeAForceTakesTheSurvivorsSeat` panicked first.
