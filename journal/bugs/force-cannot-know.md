# What a force cannot know from the disks that are left

**State:** partly fixed

**Found** by model-run testers, as N20, as N21, and beside [N1](clocks-N1-force-drops-post-behind-expired.md) and [old backups](operator-old-backup-changes-counts.md). In each case two histories leave the same bytes.

**A post that had failed is saved (N1, N20).** A `damaged-N` folder has post A, whose salt the purge has zeroed, and an unapplied post B that names A's key and a salt.
In one history that was A's salt, and B was acknowledged. In the other it was not, and B failed. A's chain hash cannot tell, since it also covers the text that has gone. Dropping B would lose an acknowledged post, so it is kept, with or without its own text.
A purge that kept a hash of the salt would settle this for later folders. That needs a new format for them, since zeros are what marks a purged post, and has not been tried.
`TestAFailedPostBehindAnExpiredOneStaysFailedInARecovery` is expected to fail.

**A deletion that was never committed is carried out (N20).** The old leader's log ends with a deletion, and the other two disks are gone. In one history a follower had synced it, was elected, and acknowledged the sender's repeat. In the other it never left the leader.
Its sender had the right to delete, and [is told that the outcome is unknown](disks-N11-invalid-deletion-removes-retry.md). So carrying it out contradicts no answer, where dropping it could bring deleted text back.

**Lost first messages pass for expired under retention (N21).** A channel's head and first records are destroyed, and the next is from after the cutoff. In one history the destroyed ones were from before the cutoff, and in the other from after it.
In the same way, only the head says how many expired records were deletions, and a lost record's time is known only between its neighbours'.
The index of send keys has those times if it has survived. A recovery now reads it, and takes the messages themselves from any other source. `TestLostFirstMessagesDoNotPassForExpiredUnderRetention` and `TestARecoveryTakesFirstMessagesThatWouldPassForExpired` failed first.
A key does not name its channel, so an expired message can now pass for lost if another channel has lost one with the same seq. The case stays open where no source has the keys.

**A backup from before 0.8.0 counts other posts on a new host.** In one history the network was upgraded before a deletion in the backup expired, and in the other after. The backup, the map and the new host are the same in both.
Releases 0.8.0 and 0.8.1 noted the cutoff nowhere, so the same goes for every network that they upgraded. For later upgrades, a fact in the map could carry it to new hosts.
`TestABackupFromBeforeTheUpgradeKeepsItsCountsOnANewHost` is expected to fail.

**A second opinion.** A model-run tester who had not written these arguments checked them. Only one holds in full, and each of the others leaves a fix to try.

| Argument | Verdict | Not yet tried |
|---|---|---|
| A failed post is saved | It holds for folders that have been purged already, but not for later ones. | Keeping a hash of the salt. |
| An uncommitted deletion is carried out | It holds. | |
| Lost first messages pass for expired | It does not hold while the index of send keys survives. That case has been fixed. | |
| An old backup's counts | It holds for networks that 0.8.0 or 0.8.1 upgraded, but not for later upgrades. | A fact in the map. |
