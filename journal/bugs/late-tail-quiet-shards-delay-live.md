# A tail's catch-up made live messages 10 s late if some shards were quiet

**State:** fixed

**Found** by a model-run tester of the later fixes, on the real programs.

**Cause.** Each quiet shard's empty answer widened [the tails' room](apps-tail-catch-up-delays-live.md), although it says nothing of the link.

**Fix.** Requests that catch up also need a room of their own, which only large and prompt answers widen.

**Cost.** None measured.

**Test.** `TestATailsCatchUpMakesNoLiveMessageLate`, which now has 28 quiet shards. The find's slowest message takes 2.7 s.
