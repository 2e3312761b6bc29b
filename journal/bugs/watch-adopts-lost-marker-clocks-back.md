# After a rollback that took the clocks back too, a watch took a lost marker unchecked

**State:** partly fixed

**Found** by a model-run tester, from a lead, in TypeScript. Go had the same mistake.

**Cause.** Only a marker from before the last gap was checked, and this one's time was later.

**Fix.** So is every marker that is no later than a place which the watch knows to be lost. That costs a read for each marker that is not the head, until the clocks have caught up. A lost marker that is later than all that this watch had seen still passes.

**Tests.** `TestALostMarkerIsCheckedAlthoughTheClocksWentBack`, and its twin in `trail.test.ts`. Both failed first.

**Still open.** Another model-run tester began a watch after the rollback, and gave it the lost marker after its first head. In Go and TypeScript, no `reset` came until a head had passed the marker. No fix was tried. `TestAWatchFromAfterTheClocksWentBackChecksALostMarker` is expected to fail.
