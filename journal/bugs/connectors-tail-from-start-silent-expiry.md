# A tail that began at `start` and was resumed skipped expired messages with no event

**State:** fixed

A model-run tester of the connectors found it. Only the shards from which the tail had had a message reported `expired`.

**Cause.** A stamp of 0 meant "the oldest that is kept", whenever it was used. So did the place in a shard that had stamped nothing yet, and the place after a reset to the start.

**Fix.** A place says whether the tail has begun. Every stored cursor has, also an older one, as has every place that a home returns, and a start that has had no answer for 5 s.

**Cost.** Such a tail is told of all that retention has ever removed from the shard, even from before it began. A time in the cursor would not be exact either, since the retention can change.

**Tests.** `TestATailFromTheStartIsToldOfWhatExpiresBeforeItHasAnything`, `TestATailThatHadBegunAtTheStartIsToldWhatHasExpired`.
