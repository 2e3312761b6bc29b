# A former holder's old copy kept a recovery from taking later posts

**State:** fixed

**Found** by a model-run tester. All three seats had set their databases aside, and the survivor's was 10 posts behind. A former holder ran with a copy from the epoch before. The force lost the 10 posts, which both other folders had.

**Cause.** Any copy is later than that of a survivor which holds nothing. So the force passed for a rollback, and named no bridge to hand its folders in.

**Fix.** Beside such a survivor, only a copy of the latest epoch counts as passed over.

**Test.** `TestAFormerHoldersOldCopyDoesNotMakeARecoveryARollback`, which failed first.

**Since then.** That test went in 293086f7, when `network recover` replaced the automatic hand-in.
