# `export` fails, and blames retention, if a shard is 5 s late at its start

**State:** fixed

**Found** by a model-run tester of the fixes to reading. It came with [the fix for silent expiry in a tail](connectors-tail-from-start-silent-expiry.md).

**Cause.** A start that had waited 5 s was told of all that retention had ever removed, and `export` took that for a gap.

**Fix.** The request says how long it has waited, and the home tells only of messages that were still kept then. Passing over the event would have let an export call itself whole wrongly.

**Cost.** One optional field. A home of 0.4.0 ignores it.

**Test.** `TestATailThatWaitedAtTheStartIsToldOnlyOfWhatExpiredMeanwhile`. The find holds.
