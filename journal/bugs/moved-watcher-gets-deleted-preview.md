# A watcher that changed its bridge could be shown a text that had long been deleted

**State:** fixed

**Found** by a model-run tester, who read the code, and showed it in the feed's core. No release had it.

**Cause.** A watcher that has moved is told a head that it lacks without waiting for its home's word, since that may be electing. If no other peer watched the channel, the head came from whichever seat the bridge had asked.
A seat that is behind, as after a restart, may have a post and not its deletion. The watcher then got that post's preview, and kept it until a seat gave its word.

**Fix.** Such a first summary is used only if its head is at most 5 s old. The seat then lacks no older deletion. An older head is late already, and waits for the word as it did before.

**Test.** `TestAFirstSummaryWithoutItsSeatsWordIsOfferedOnlyIfItsHeadIsRecent` failed first.
