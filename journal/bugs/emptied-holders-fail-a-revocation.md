# A revocation failed beside two emptied holders, though every bridge had saved it

**State:** fixed, apart from a limit

**Found** by a model-run tester of [the fix for forgetful holders](bans-dropped-issuer-lasts-through-forgetful-holder.md). Two of three hosts had lost their data and notes. All three ran, and each `shardline revoke` failed. Release 0.8.3 succeeded.

**Cause.** An emptied bridge signed no receipt until it was in step, which needs two holders of some shard that are. Hearing from the others was not enough.

**Fix.** It also signs once it takes its map for the newest, as it does when every holder has answered it.

**Cost.** By reading, a dropped issuer's revocation can last again if all three holders of an old map have been healed away, have missed the drop, and hear only each other.

**What is left.** With one holder dead and another emptied, a revocation still fails, since the emptied one cannot tell that from a cut. It holds wherever it has reached.

**Test.** `TestAnEmptiedHolderConfirmsARevocationOnceEveryHolderHasAnsweredIt`, which failed first.
