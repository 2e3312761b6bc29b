# After a rollback, a running TypeScript client stored no messages and read in an endless loop

**State:** fixed

A model-run tester of phones found it: 3,459 frames in 10 s from an idle client, and an empty `stored`.

**Cause.** A follower's head could only rise, unless the epoch changed.

**Fix.** The answer to a read replaces all that was heard before it was asked. The head is the span's, or what live runs have named since. That also covers a slow reader
whose own place survives, and which gets no `reset`. A catch-up's end and its progress come down with the head.

**Tests.** "after a rollback a running client stores what comes" in `losses.test.ts`, and `readers.test.ts`.
