# A few deletions a second in a channel stopped all its history reads and catch-ups

**State:** fixed

A model-run tester of this round's access fixes found it. It was a regression from the fix of [access-slow-read-outlives-deletion](access-slow-read-outlives-deletion.md), and was never released.
A bridge that had heard of a deletion asked the home again before the next page, and ended the read if anything in the channel had been deleted. With a deletion in every two round trips, no attempt sent a page.

The bridge erases the deletions that it hears of in the pages that are about to go, which keeps their seals and needs no round trip.
For those that it does not hear of, a read still asks the home every 2 s, and ends if anything was deleted. That could starve a read whose first page takes 2 s, so a channel's first pages are loaded again instead, and every attempt makes progress.
The cost that stays: while deletions go on, a long read starts again from its cursor every 2 s, and a large one must get its place again.

Test: `TestSteadyDeletionsStarveNoRead`, which failed first. Of the earlier fix's tests, `TestAReadInProgressGetsNoPayloadThatItsBridgeHasDeleted` failed 2 of 200 runs under load before this change too:
it took an answer from any seat to show that the bridge's own had the deletion. It waits for that seat instead.
