# A reader that holds state from beyond its cursor is not reset when that is lost

**State:** partly fixed

**Found** by a model-run tester, in 2 of 2 runs on real processes.

**Cause.** A home checks only the place that a reader names. This entry once called that a limit, but whoever gave the reader the later values can name their place too.

| what the reader did | what lost the write | now |
| --- | --- | --- |
| It read entries, and followed from an older cursor, as the manual advises for scrolling back | A rollback that no bridge detects | A reset. Both clients remember the cursors of their last 8 reads in each of 200 channels. A follower asks the home about those beyond its own, after each page, until it has passed them. |
| It applied a part of an HTTP batch, and was cut off | The same | A reset. The batch begins with an id that has the old `seq` and the new stamp, as a read of many pages has. |
| After a tail's `reset` it took the entries from an export, as the manual then advised | A second force | As before. The manual says to drop the shard's entries and tail from the start. |

The check comes after the follower's page. Before it, a rollback between the two would pass.

| option | why not |
| --- | --- |
| One cursor with the older `seq` and the read's stamp | If the read came after the rollback, its stamp would hide that the older cursor is lost. |
| Each read names the one before | A crowd's equal reads would no longer share a request. |
| Checking reads that are made while a follower runs | On a peer that many users share, each read would cost one more request for each follower. |
| The home resets every cursor from before a cold start | This alone covers every reader. It needs the cold start in the log and the store, so a new format and feature level. Every follower would then read again after each power cut, just as the crowd returns. |

None of those was built.

**Cost.** One more request for each remembered read, unless the follower's first page ends at the same write. A batch of several events has 32 more bytes. Until the network's feature level allows such cursors, a client that is cut off in a batch gets a needless reset.

**Left.** The later read was made by another peer or process, while the follower ran, or over 8 reads ago. A read also resets only one of the followers that have the same filter, as two users' on one HTTP peer can. The last option above would end all of these.

**Tests.** `TestAFollowerFromAnOlderCursorIsResetIfARollbackTakesWhatALaterReadHad`, `TestAnHTTPFollowerIsResetIfARollbackTakesThePartOfABatchThatItHad` and `state-pages.test.ts`.
`TestAFollowerFromAnOlderCursorIsResetIfALaterReadIsLost` asks the home alone, and is expected to fail.
