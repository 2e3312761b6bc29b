# In the example app, one account's erasure brought back text that others had edited away

**State:** fixed

**Found** by a model-run tester.

**Cause.** After a reset, `LiveState` repeated its reads, which had never named the messages that the subscription delivered.

**Fix.** It reads for all that is shown, 200 messages at a time.

**Cost.** After a reset, one read for every 200 messages that are shown. That was not measured.

**Test.** "after a reset of state…", in `chat-app-parts.test.ts`.
