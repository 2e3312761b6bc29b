# A stream was `ready` at once, and got nothing for 18 s while its join waited

**State:** fixed

**Found** by a model-run tester of [the line for joins](joins-over-budget-block-link.md), which caused it. One peer kept opening and closing streams of 400 channels, and so was over its user's limit.

**Cause.** A subscription is ready once its read is answered, and reads passed the line. Nothing then slowed the caller, so the line grew.

**Fix.** A read waits, in its own goroutine, for the joins that were in line when it came. Sends and pings still pass.

**Cost.** A user who is over the join limit waits for history too, as before the line.

**Test.** `TestAReadStaysBehindTheJoinsBeforeIt`, which failed first. In the find's script, the last four streams were ready within 0.9 s, and none was late.
