# A history query that resumed across a rollback had messages from after its `until`

**State:** fixed

**Found** by a model-run tester's record of clients, in TypeScript and over HTTP. The hosts were rolled back undetected while a slow reader was part-way through its pages.

**Cause.** A read resumes by seqs. It noticed a rollback only if its own last message was lost, or if the channel had become shorter. New posts had taken the seqs that were left.

**Fix.** No message of a range is later than the head that its first answer named. One that is shows a rollback. TypeScript then starts over. Go does so if it has yielded nothing, and otherwise fails with `ErrUnavailable`.
Sending the bound again was not built, since a query without one has the same fault: its `complete_until` would be the lost history's.

**Cost.** One comparison for each page. If the hosts' clocks went back too, the new messages can be earlier than that head, which is [a limit of such rollbacks](K5.md).

**Tests.** `TestAHistoryThatResumesAcrossARollbackGivesNoMessageFromBeyondItsHead` and `gathering.test.ts` failed first.
