# `export` fails, and blames retention, if a shard is 5 s late at its start

**State:** open

**Found** by a model-run tester of the fixes to reading. It came with [the fix for silent expiry in a tail](connectors-tail-from-start-silent-expiry.md).

**Cause.** A start that has waited 5 s is told of all that retention has ever removed, and `export` takes that for a gap.

**Tried.** Passing over that event after a stall would let an export call itself whole although messages had expired while it waited, so it was not built. The home should report only what has expired during the wait.

**Test.** `test/known/run cursors-export-blames-retention-after-stall`, which is expected to fail.
