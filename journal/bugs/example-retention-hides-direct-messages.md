# Under a retention, the manual's recipe lost conversations that still had messages

**State:** fixed

**Found** by by a model-run tester.

**Cause.** The notice in the inbox was a message with a fixed send key, so it expired first and was not posted again.

**Fix.** Notices are entries of state, in both examples.

**Test.** "both users find a conversation…", in `chat-app-parts.test.ts`.
