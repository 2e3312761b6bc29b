# A bridge that was stopped during a backup stayed until the copy ended

**State:** fixed

**Found** by a model-run tester, who slowed a backup's disk and sent SIGTERM. The process served nothing, and was still there 90 s later.

**Cause.** Closing the store waits for a backup, which looked at its context only at the end. Nothing limited the wait.

**Fix.** The process exits 3 s after it has stopped serving, and half a second after `--drain-time`, whatever its disks do. A following backup has the same 3 s.
A backup that is cancelled copies and checks no further table, so it no longer holds up purges either.

**Cost.** Such an exit leaves an unfinished backup, which no bridge starts from, and which the next backup to that folder replaces.

**Test.** `TestABackupToAHungDiskHoldsUpNoStop` and `TestABackupThatIsCancelledCopiesNoFurtherTable`, which failed first.
