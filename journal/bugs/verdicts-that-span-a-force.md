# Two more sends can be reported as failed across a force, and still take effect

**State:** fixed

**Found** by a model-run tester, who read the code beside [the invalid deletion](disks-N11-invalid-deletion-removes-retry.md).

1. A TypeScript post that got `key_reused` after a force lacked `maybeSaved`. That is [fixed](key-reused-after-force-hides-doubt.md).
2. A survivor let any deletion in its log find its message under a later epoch (`Judge.Retarget`). If clocks went back with a first force, a retry could have the lost message's time and `seq`, and a second force then deleted it. A leader did the same with a new deletion.

**Fix** of the second. An ID is looked up only in the epoch that followed its own, and only among the stamps that the force gave to the rest of the log. A survivor does so only for its log's own epoch.

**Cost.** If a force did not record those stamps, a post that it renamed can be deleted only by its present ID.

**Tests.** `TestALoggedDeletionOfALostPostSparesALaterEpochsPostInItsPlace` and `TestALeaderFindsOnlyARenamedPostByAnEarlierEpochsID`.
