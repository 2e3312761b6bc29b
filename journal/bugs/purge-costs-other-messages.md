# Purging a `damaged-N` folder cost messages that nobody had deleted

**State:** fixed

**Found** by a model-run tester, who read [the purge](K13.md) beside [the recovery](../lost-records.md) before their release. The two were written apart, and each had its own way to read a table.

| cause | what a test of the store lost | fix |
| --- | --- | --- |
| In a table without its index, the purge did not renew checksums. A recovery finds the blocks by those. | All 12 messages, after one deletion | The purge goes by the recovery's own parts of a table. |
| A recovery left a purged post out of its log entry. The next post took its ID, and with it the deletion. One that was sent behind it was refused. | The post after the deleted one | The post is applied as an erased one, and keeps its place. |
| The purge cut a log off after its last sound batch, though that can be followed by saved batches that are damaged. | The text of 11 posts, which only a person could have read | It keeps each message that it can name there, and clears the rest. |
| Sectors that failed to read once became zeros for good. Deleted text in them was never looked for again. | 4 of 12 messages | The same sectors must fail for 2 minutes, and once more after the new file is synced. |

A force also took an entry with a purged post for committed, and so its other posts too. That post may have been saved by a later leader, or its user erased, so the rule has gone.

We considered looking for sound blocks behind a bad one in a table without an index. A payload can hold a whole block with a right checksum, so a user could then forge messages.

**The limit.** A torn post at the end of a reused log can have bytes of an older log in place of its own last ones, and those can be deleted text. That looks the same as a saved post with a damaged checksum, so it stays until that post is deleted or expires.

**Tests.** `internal/home/store/asideloss_test.go`, `TestAPostThatAPurgeHasBlankedInALogKeepsItsPlace` and `TestAPurgedPostDoesNotProveThatItsEntryWasCommitted`. Each cause has one that failed before.
One test damages a table or log at random, and checks that a recovery reads the same texts after a purge, less the deleted ones. It held for 4,500 rounds, and runs 45. A power loss at each step of a purge cost nothing.
