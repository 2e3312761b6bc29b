# Under a retention, the manual's recipe lost conversations that still had messages

**State:** fixed

**Found** by a model-run tester.

**Cause.** The notice in the inbox was a message with a fixed send key, so it expired first and was not posted again.

**Fix.** Notices are entries of state, in both examples.

**Cost.** An app that has copied the recipe must change it. Each notice is an entry of state, which outlasts the retention.

**Test.** "both users find a conversation…", in `chat-app-parts.test.ts`.
