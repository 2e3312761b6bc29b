# After `forget`, a `FileStorage` took 91 times what it held

**State:** fixed

A model-run tester of the TypeScript client found it.

**Cause.** Room was freed only when new writes had filled the head, and even then a cleared range counted as current.

**Fix.** `forget` owes a purge. For other large removals, the tree's weight leaves out what is cleared, and every 64th write changes the head if the logs exceed three times that, and one log.

**Tests.** "forgotten" in `own-deletion.test.ts`, and "a storage shrinks soon after a large removal" in `room-on-disk.test.ts`.
