# TypeScript's `history` after another channel's receipt gave a false reset

**State:** fixed

**Found** by a model-run tester. [The fix for messages](devices-history-after-message-false-reset.md) had missed it.

**Cause.** A receipt did not name its channel, so its `seq` was taken for a cursor of the one channel that was asked for.

**Fix.** A receipt has its `channel`.

**Test.** `sdk/js/test/foreign-bound.test.ts`, seen failing.

**Cost.** `subscribe` after another channel's receipt is now `invalid`.
