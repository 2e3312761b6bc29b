# During an upgrade from 0.9.0, followers of state were reset without a fault

**State:** fixed

A model-run tester upgraded one of four bridges, and 8 to 14 of 192 followers got a reset while they caught up. No release had this.

**Cause.** A cursor can now have the stamp of a later write than its seq's, so that a follower is reset if the shard loses anything
that it has seen. Seats, serving bridges and both clients made such cursors, and a seat of 0.9.0 takes them for another history's.

**Fix.** A page says whether cursors may span, which they may from feature level 3. Until then a seat gives plain cursors and pages
of 128 KiB, a bridge cuts its answers only between those, and a client follows from its first page's cursor.

**Cost.** Until all seats are upgraded, a follower's resets are as in 0.9.0, an answer can have two pages' bytes, and far followers
of large values can still fall behind.

**Tests.** `TestACursorSpansOnlyOnceEverySeatKnowsSuchCursors`, `TestNoPageIsCutWhileASeatMayNotKnowItsCursor` and `state-pages.test.ts`.
