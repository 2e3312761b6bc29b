# After a shard's fourth force, no tail could resume

**State:** fixed, and never released

**Found** by a model-run tester, on real processes. Every cursor that a tail gave from then on was refused as "not a cursor of a tail of this network". Release 0.9.0 passed the same script.

**Cause.** A cursor's term is written as one more end, and every release refuses a place with over four ends.

**Fix.** The term takes the room of the oldest end. Reading five would have kept that end, but a peer of 0.9.0 would then refuse the cursor during an upgrade.

**Cost.** A tail that resumes from a cursor after a restore that has undone three forces can go back to its shard's start, where the fourth end would have placed it.

**Test.** `TestATailsCursorCanBeReadAfterAnyNumberOfForces` failed first.
