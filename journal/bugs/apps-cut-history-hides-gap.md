# A history that was cut short never told of the gap at its start

**State:** fixed

**Found** by a model-run tester. The poller asked again after its last message, and got a clean end line.

**Cause.** Only the end line had `expired_through`, and the command did not read the reset's header.

**Fix.** A long answer has `Shardline-Expired-Through` beside `Shardline-Reset`, and the command prints both notes also when it fails.

**Test.** `TestAHistoryThatIsCutShortStillTellsOfTheGapAtItsStart`, seen failing, and `TestALongAnswerHasItsExpiryInAHeader`.

**Cost.** None.
