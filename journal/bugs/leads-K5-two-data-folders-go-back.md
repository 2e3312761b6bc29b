# Two data folders that went back by under 5 s lost saved messages, with the witnesses in place

**State:** fixed

A model-run tester of leads reproduced it from [K5](K5.md). With the third bridge down, only the witnesses can show the loss, and they were written every 5 s.

Every seat now writes its witness before it applies an entry, and so before an ack. The file has a 512-byte line for each shard, overwritten in place. While the third seat does not keep up, the leader also
syncs it first. A line has the entry's term too, since a deposed leader's log could be long enough to hide the loss. A leader whose witness is slow hands over. The earlier one-line file is still read.

A sync before every ack was rejected: the third seat's answer nearly always comes after the commit, so every batch would wait for two syncs in a row. What is left takes a power cut on the leader
as well as two old folders, and reaches only entries that a third seat in touch had yet to sync, for up to 0.4 s.

It costs one unsynced write for each applied batch, and a second sync before each ack while a seat is down or behind. On one busy machine, in two runs of 400 posts each, the median post with a seat down went from 6.0 and 7.0 ms to 7.0 and 7.3 ms. With all three up it did not rise.
Tests: `TestTwoDataFoldersThatGoBackByOneMessageWaitToBeForced`, `TestALeaderSyncsItsWitnessOnlyWhileTheThirdSeatLags`, `TestTheWitnessHasEachEntryAtOnceAndNeverGoesBack` and `TestALongLogOfAnEarlierTermDoesNotHideWhatTheWitnessesKnow`.
