# Shards that are down hold up the sound ones in a tail

**State:** open

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** All shards share 21 places, first come, first served, and a request to a stalled one keeps its place for a second.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run delivery-down-shards-hold-up-tails`, which is expected to fail.
