# After slow mode was lifted, some TypeScript posts sat out their whole wait

**State:** fixed

**Found** by a model-run tester, from a lead. Up to 9 of 16 clients went on waiting.

**Cause.** A client tried once when it got the new map. A leader that had yet to get that map refused with the full wait.

**Fix.** It tries once more, 2 s later. That costs one attempt for each waiting channel and change of the map. A leader that is later than that still makes the post wait.

**Test.** "a refused post is tried once more after a new map", in `sender.test.ts`, which failed first.
