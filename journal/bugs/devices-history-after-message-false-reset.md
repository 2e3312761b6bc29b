# A history after another channel's message reported a false reset

**State:** fixed

**Found** by a model-run tester of the TypeScript client. `history(["a", "b"], { after })`, with a message of `a`, gave `b` a reset to 0 and older messages.

**Cause.** Anything with a `seq` was sent as a cursor for every channel of the call. The home found another time at that seq, and took it for a rollback.

**Fix.** `boundIn` keeps a cursor only for its own channel. Elsewhere a message, or a receipt in a call of several channels, stands for its ID. A bare cursor or a gap with several channels is `invalid`, and so is a subscription after another channel's message. A receipt or a bare cursor names no channel, so a call of one channel still takes it for that one's.

**Cost.** Those calls now fail, where they answered wrongly.

**Test.** `sdk/js/test/foreign-bound.test.ts`. Its first test passed without the fix until the two channels had different numbers at the bound.
