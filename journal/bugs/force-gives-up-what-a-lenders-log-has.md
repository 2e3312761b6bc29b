# A force gives up messages that another seat's log has

**State:** open

**Found** by a model-run tester. Two seats had a bad block at the same record, and the survivor had no log. `--empty` gave up 28 messages, and a force from the other seat lost none.

**Cause.** `View.Lend` sends only records. Only the survivor makes records again from its log.

**Left.** No fix has been tried. The same tester's random runs also lost 154 posts when a sound older backup kept a force from a newer `damaged-N` folder, and once 338 for a reason that was not traced.

**Test.** `TestAForceGivesUpNothingThatAnotherSeatsLogHas` is expected to fail.
