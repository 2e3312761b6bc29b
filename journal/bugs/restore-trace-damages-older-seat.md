# A trace made a seat of an earlier release set its sound database aside

**State:** fixed

A model-run tester upgraded one outside keeper, undid a retention, and restored the seats, which still ran 0.8.1, from a backup that had a lost record. The survivor set its database aside as damaged, and the force failed.

**Cause.** A trace had an empty user, so that earlier releases would take it for the erasure of nobody. But a lost record's user is empty too. Such a release then stores a tombstone of that record, which it cannot read back.

**Fix.** A trace's user is one byte that is not UTF-8, which no record has. No release has written the earlier form.

**Cost.** One byte for each trace.

**Test.** `TestATraceHasTheUserOfNoRecord` failed first.
