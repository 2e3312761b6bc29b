# A second recovery began from the first one's folder

**State:** fixed

**Found** by a model-run tester, who damaged all three copies at random before each of two forces. When the survivor's tables of records were cut short the second time, all 30 posts from between the forces vanished, with no lost record. The survivor's log and both other seats had them.

**Cause.** A recovery ranked the folders of damaged data by their last readable record, so the older folder won and showed no hole. A folder with heads but no record or entry did not count at all, and the force failed although another seat could lend everything.

**Fix.** A folder's heads count too, since a recovery looks elsewhere for the records below them.

**Not taken.** Ranking by the epoch or the progress would also pick a folder that has neither heads nor records, and lose what the older one has.

**Tests.** `TestARecoveryBeginsFromTheLatestCopyEvenIfAnOlderOneHasLaterRecordsLeft` and `TestARecoveryBeginsFromACopyOfWhichOnlyTheHeadsAreLeft` failed first.

**Second fix.** The first one lost a channel that only the older folder had, and the older folder still won if the newer had lost its later heads too.
A recovery now [takes channels from every source](recovery-drops-channels-without-heads.md), which `TestARecoveryTakesAChannelThatOnlyAnOlderFolderHas` shows.
Where the older folder wins, the later posts are [handed in](force-from-backup-ignores-newer-folder.md) with new IDs.
