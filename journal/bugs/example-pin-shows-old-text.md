# The example app showed an older pin without its edit

**State:** fixed

**Found** by a model-run tester.

**Cause.** Only the entries of the messages on the screen were read.

**Fix.** `pinned` reads its messages' entries.

**Cost.** The example also reads its pinned messages' entries. That was not measured.

**Test.** "after a reset of state…", in `chat-app-parts.test.ts`.
