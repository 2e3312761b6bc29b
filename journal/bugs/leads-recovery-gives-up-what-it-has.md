# A force from a damaged only copy gave up, or misreported, more than it had to

**State:** fixed

**Found** by model-run testers, as two leads and as N21. Each showed in a test of the store.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Posts of a bad block were lost beside a sound log that had them. | Only unapplied entries were used. | Records are made again from logged sends and the IDs under their keys, if the hashes then lead to the next record. | `TestABadBlockCostsNoMessageThatTheLogStillHas` |
| A recovery lost all the records of a mended table. | Their writes have no number outside the manifest, so an older deletion of their range hid them. | Holes take any record in the folder that the next one's hash vouches for. | `TestARecoveryKeepsMendedRecordsBesideAnOlderDeletionOfTheirRange` |
| First messages that were lost with their head passed for expired, without any retention. | The recovery did not look at the cutoff. | They become lost records if nothing has ever expired. | `TestFirstMessagesThatAreLostWithTheirHeadDoNotPassForExpired` |
| A deletion that was lost with its head counted as a post. | The count was made from the records alone. | The folder's tombstones say which lost records were deletions. | `TestADeletionThatIsLostWithItsChannelsHeadDoesNotCountAsAPost` |

**What failed.** The second test passed at first, since Pebble had not yet deleted the table that the mending replaced.

**Cost.** A force with holes reads the logs and the folders once more. [A later fix](operator-cut-table-loses-posts-that-log-has.md) has the log fill part of a hole, and a database that was set aside. [Other cases](force-cannot-know.md) stay open.
