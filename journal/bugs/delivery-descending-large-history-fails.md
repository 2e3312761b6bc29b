# A descending `History` of large messages fails from a far home

**State:** open

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** The bridge gathers a whole piece of 128 messages, one round trip after another, before it sends any. The peer gives up after 12 s of silence.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run delivery-descending-large-history-fails`, which is expected to fail.
