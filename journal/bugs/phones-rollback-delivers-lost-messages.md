# After a rollback's `reset`, the TypeScript client delivered lost messages in place of the real ones

**State:** fixed

A model-run tester of phones found it, with `newest` and a slow handler.

**Cause.** Live runs that waited for the handler outlived the rollback, and after a `gap` they were taken by their numbers alone.

**Fix.** Held runs are dropped whenever a read is asked, since its answer covers them, and again at a `reset`. Dropping them only at the `reset` would not do:
a reader whose own place survives gets none, and the test shows the same wrong messages there.

**Test.** "live messages that waited for a handler are not delivered once lost" in `losses.test.ts`.
