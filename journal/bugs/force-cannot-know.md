# What a force cannot know from the disks that are left

**State:** fixed, but for the limits below, which no design can mend

**Found** by model-run testers, as N20, as N21, and beside [N1](clocks-N1-force-drops-post-behind-expired.md) and [old backups](operator-old-backup-changes-counts.md).
We first argued that in each of four cases two histories leave the same bytes. A second tester showed that only one of those arguments held in full.

## What has been fixed

**A post that had failed was saved.** A `damaged-N` folder has post A, whose salt the purge had zeroed, and an unapplied post B that names A's key and a salt. Nothing showed whether that was A's salt, so B was kept.
The purge now leaves the salt's tag in the salt's second half. That is the same 8 bytes of its hash that an erased record keeps, so it reveals no more. The recovery makes an erased record with that tag, and the ordinary rule then decides B.
An acknowledged deletion behind an expired post is now carried out too. The purge also leaves alone a logged post that is erased already, since it used to wipe that one's tag.
Where the purge only searches damaged bytes it still writes zeros, since a find there may be a piece of another message, and no recovery reads it.
A bridge takes the tags out of a log that it lends, since a survivor of 0.8.4 would take a tagged post for a sound one. `TestALentLogHasOnlyZerosForAPurgedPost` failed without that.
`TestAFailedPostBehindAnExpiredOneStaysFailedInARecovery` failed first.

**Lost first messages passed for expired.** A channel's head and first records are destroyed. A recovery already took the messages from any other source, and their times from the send keys.
It now also reads the channel's index of periods, which shows that a `seq` lay in a later period than the cutoff. And if the copy's cutoff is destroyed too, it asks the map: without a retention there, and with no channel that has lost anything to one, the messages are lost ones.
That errs toward "lost" if a retention has since been turned off. `TestThePeriodsOfAChannelShowThatItsLostFirstMessagesHadNotExpired` and `TestNothingPassesForExpiredInANetworkWithoutRetention` failed first.

The plan was to put the present cutoff in the map for this. That would not help. The copy nearly always knows its cutoff, and what is missing is the time of the destroyed messages.

**A backup from before 0.8.0 counted other posts on a new host.** Deletions that had expired by the upgrade count as posts, and only the old hosts' notes had the cutoff of that moment.
Each seat now reports it, `network check` records it in the map as `uncounted/SHARD`, and a survivor reads it there.
`TestABackupFromBeforeTheUpgradeKeepsItsCountsOnANewHost` fails without the map's fact, and `TestACheckRecordsTheLastCutoffOfAReleaseThatCountedNoPosts` runs the check on bridges.
The first of these had the restored copy apply an entry of the new format before its force, which no backup from before the upgrade can have done. That entry is now in the force's own write, as in the test of the notes.

## What no design can tell

Each case has two histories that need different answers, and that leave the same bytes on every disk that is left.

1. **Whether a channel's destroyed first messages had expired.** The channel's first record that is left has `seq` n, and is later than the cutoff. Its head and the earlier records are destroyed, and no source has their send keys, their log entries or an index entry of a period after the cutoff.
   In one history `seq` n−1 was saved just before the cutoff and has expired. In the other it was saved just after it. The cutoff is the same in both, so a map that had it would be too. Record n's hash differs, but covers the destroyed text and salt, so nobody can test a guess of the time against it.
   A further index would only be one more thing that has to be destroyed. Every disk that held those messages has lost them in either history, so only the word for the gap is in doubt. The reader gets `expired`, since the other word would take one lost record for each `seq` that the channel has ever had.
   The same goes for the count of posts, since only the head said how many of those records were deletions.
2. **Whether a send had failed behind a post that a release up to 0.8.4 has purged.** In one history the send names that post's salt and was acknowledged, and in the other it names another and failed. The salt is zeros, the post has expired without a tombstone, and its chain hash covers the text that has gone.
   Dropping the send would lose an acknowledged post, so it is kept. No later release can bring back what that purge has overwritten.
3. **How an old backup's posts were counted, if nothing has the cutoff of the upgrade.** In one history the network was upgraded before a deletion in the backup expired, and in the other after. The backup is older than both.
   Releases 0.8.0 and 0.8.1 noted that cutoff nowhere. After a later upgrade it is lost if every seat loses its notes before a `network check` has run.
4. **Whether a deletion at the end of a dead leader's log was committed.** The other two disks are gone. In one history a follower had synced it, was elected, and acknowledged the sender's repeat. In the other it never left the leader.
   Its sender had the right to delete, and [is told that the outcome is unknown](disks-N11-invalid-deletion-removes-retry.md). So carrying it out contradicts no answer, where dropping it could bring deleted text back.

**A second reader,** a model, agrees with all four. In the first, every disk has lost the messages, and only the word for the gap can be wrong. In the second and third, the only bytes that told the histories apart were overwritten or never written by an earlier release, and the operator knows no more than the disks do.
The fourth gives no wrong answer at all, since its sender was told that the outcome is unknown.
