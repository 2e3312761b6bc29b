# A stranded clearing about a post that had expired in every copy failed the check until it was given up

**State:** fixed

**Found** by a model-run tester. A restore had undone a short retention. `recover` listed the write each time, and never saved it.

**Cause.** A clearing was kept until its message was back, since a value that names another ID of the message would have escaped its tombstone.

**Fix.** Aliases now lead both ways, so the tombstone reaches every ID. The clearing is settled at once.

**Cost.** It rests on the aliases that lead both ways, and adds nothing else. Nothing was measured.

**Test.** `TestAStrandedClearingThatIsSettledBeforeItsMessageReturnsEndsAValueAboutAnyOfItsIDs`.
