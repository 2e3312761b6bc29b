# A following backup ran on with a damaged spare

**State:** fixed

**Found** by a model-run tester, as a lead. After a force, a backup keeps its old copy as a spare, and that is what a restore uses.

**Cause.** The check of the tables left spares out. Damage that another read met there only failed that round.

**Fix.** The hourly check reads each spare's tables too, and the backup exits if one is damaged or missing.

**Test.** `TestAFollowingBackupEndsOnADamagedSpare` failed first.

**Cost.** The check also reads the spares, at 1 MiB/s.
