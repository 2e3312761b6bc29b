# After a restore, `history({ before: message })` returned messages that were saved after that message

**State:** fixed

A model-run tester of phones found it, and suspected the same of a `gap` event's `before`. The test shows both.

**Cause.** Only the bound's `seq` was sent, and lost numbers are given again.

**Fix.** A message is bounded by its ID. A cursor, and a gap's `before`, are bounded by their time as well as their number.

**Test.** "neither a lost message nor a gap, as `before`, lets in what was saved after it" in `losses.test.ts`.
