# A second recovery began from the first one's folder

**State:** partly fixed

**Found** by a model-run tester, who damaged all three copies at random before each of two forces. When the survivor's tables of records were cut short the second time, all 30 posts from between the forces vanished, with no lost record. The survivor's log and both other seats had them.

**Cause.** A recovery ranked the folders of damaged data by their last readable record, so the older folder won and showed no hole. A folder with heads but no record or entry did not count at all, and the force failed although another seat could lend everything.

**Fix.** A folder's heads count too, since a recovery looks elsewhere for the records below them.

**Not taken.** Ranking by the epoch or the progress would also pick a folder that has neither heads nor records, and lose what the older one has.

**Tests.** `TestARecoveryBeginsFromTheLatestCopyEvenIfAnOlderOneHasLaterRecordsLeft` and `TestARecoveryBeginsFromACopyOfWhichOnlyTheHeadsAreLeft` failed first.

**Cost.** A recovery still takes its channels from one folder. If the newer one has lost a channel's head and all its records, but not another channel's later head, the first channel is now lost where the older folder had it.

**Still open.** By reading, the older folder still wins if the newer one has lost its later heads as well as its later records.
