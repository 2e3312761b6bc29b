# A query with both `after` and `since` lost its `reset`, or its `since`, if it met a force

**State:** fixed

**Found** by a model-run tester's checker of clients' records.

**Cause.** With two lower bounds, Go's `History` first asks whether `After` is lost, and then queries by one bound. Nothing tied the two answers together. A problem in the first was also taken for "not lost".
The TypeScript client has only one lower bound.

**Fix.** The read begins again if the second answer is of a restored channel, by the rule that already held between its pages. A problem in the first ends it.

**Cost.** None. **Test.** `TestAHistoryWithTwoLowerBoundsKeepsBothThroughAForceBetweenItsRequests`, which shows both forms without the fix.
