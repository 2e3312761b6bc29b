# `GET /v1/tail` held `resumed` back until the next keep-alive

**State:** fixed

**Found** by a model-run tester of the clients: on a quiet network, `resumed` came 10 to 11 s after the shard was back.

**Cause.** `Tail.Buffered` counted the empty answer behind `EventResumed`, which yields no event, so the stream put off its flush.

**Fix.** `Buffered` first takes the answers that only move the cursor. Subscriptions do not have the mistake: each of their queued steps yields an event, and `Buffered` already drops those of removed channels.

**Cost.** None.

**Test.** `TestAQuietTailHasNothingBufferedWhenItResumes`, which fails without the fix.
