# A newest-first read from a far home took a round trip for every one or two messages

**State:** fixed

**Found** by a model-run tester of the fixes to reading, on the real programs.

**Cause.** [The fix for descending reads](delivery-descending-large-history-fails.md) fetched a piece in parts of as many messages as its first page had. Two pictures before 126 texts made that 63 round trips.

**Fix.** The parts grow eightfold. Halving the piece was as quick in all, but took 5.4 s to the first of 128 large messages.

**Cost.** None.

**Test.** `TestAFewLargeMessagesCostADescendingReadFewRoundTrips`, which failed first.
