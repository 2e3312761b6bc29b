# A post that had failed as `key_reused` was saved by a leader that had been paused

**State:** fixed

**Found** by a model-run tester, who lengthened retention, and shortened it again while the first seat was paused for 10 s.

**Cause.** [A seat turns away earlier attempts when the cutoff leaps](reused-key-holds-later-posts.md), but it looked only at the end of each batch of entries. The returning seat applied the longer retention and the leap in one batch, and saw no change.

**Fix.** It looks at every entry, which costs one comparison each.

**Test.** `TestASeatThatCatchesUpNoticesALeapWithinOneBatch`, which failed first.
