# An entry was judged by only one ID of its recovered message

**State:** fixed

**Found** by a model-run tester, before the release. A backup revived a cleared entry. Under retention, a stalled seat erased the edits and reactions of a message that had not expired, which was a loss.

**Cause.** A write names its message by the ID that its sender knew. The index followed aliases, but the rules for copies that no log reaches did not.

**Fix.** They follow aliases in the set, which needs no record. A clearing or a deletion under any of the IDs ends the value, and expiry must have passed all of them. That costs a lookup for each value about a message in a pass through an idle copy.

Another tester then stranded a post under two IDs, with a value about one and its clearing about the other. Aliases lead only forward, so the two never met, and `recover` brought the value back. A stranded clearing now waits for its message, and is then noted under that message's present ID.

**Test.** `TestAStrandedClearingWaitsForItsMessage`, `TestAStrandedClearingWithNothingToClearHoldsUnderItsMessagesNewID`, `TestAClearingReachesAValueThatNamesAnEarlierIDOfItsMessage` and `TestAValueAboutARecoveredMessageEndsWithItsLatestID`, seen failing first.

**Since then.** In place of `TestAStrandedClearingWaitsForItsMessage` there is now `TestAStrandedClearingThatIsSettledBeforeItsMessageReturnsEndsAValueAboutAnyOfItsIDs`.
