# The example app showed an older pin without its edit

**State:** fixed

**Found** by by a model-run tester.

**Cause.** Only the entries of the messages on the screen were read.

**Fix.** `pinned` reads its messages' entries.

**Test.** "after a reset of state…", in `chat-app-parts.test.ts`.
