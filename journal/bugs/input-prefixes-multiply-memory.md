# One peer's followers made a bridge keep 120 copies of each write

**State:** fixed

A model-run tester followed one channel under 120 prefixes, and took a bridge of 256 MiB to 1 GB with 7 MB of writes.

**Cause.** Each prefix had a feed with 5 s of changes, and nothing bounded their bytes or their number.

**Fix.** Windows share a sixteenth of the memory, by their users. Past a count, a feed ends with its last request. [The design](../state-reads-under-load.md) has the measurements and the cost.

**Test.** `TestOneUsersPrefixesStayInTheRoomAndLeaveACrowdItsWindow` and `TestRequestsThatAreGivenUpLeaveNoMoreFeedsThanFit`.
