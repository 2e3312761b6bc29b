# `network check` passed while an unfinished import kept the network closed

**State:** fixed

**Found** by a model-run tester, who had killed `shardline import`. `status` named no problem either.

**Cause.** No bridge's status said that a shard was closed.

**Fix.** Each leader's does. The check fails, and both commands say to run the import again. There is no alert, since the operator who imports is at hand.

**Cost.** None. **Test.** `TestAnImportGoesOnAfterARestoreOfABackupFromItsMiddle`.
