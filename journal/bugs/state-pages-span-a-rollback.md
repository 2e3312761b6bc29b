# A read of state could mix pages from before and after a rollback

**State:** fixed

It was a lead from reading the code. Three whole hosts that went back unseen showed it on real processes, in three forms. A force did not, since clients compared the pages' epochs.

| what happened | fix |
| --- | --- |
| A read had a lost value in its first page and the restored ones in its last, with no error | Each request names the last page's cursor, and the home says if it has lost that. The read then fails as `unavailable`. |
| A rollback after the read took a value that only a later page had. A follower from the first page's cursor got no reset, and kept it. | The read's cursor has the first page's `seq` and the last page's stamp |
| `Entries`, and so an export, mixed its pages too | Each request has the shard's last place, which the home checks as it does a tail's |

An export also reads its messages, keys and entries one after the other. It now asks at the end whether a shard has lost any of the messages, which also covers a force between the parts.

**Cost.** One read of a record for each further page, and one more tail for an export with state. Older clients, and homes of 0.9.0, still compare only epochs.

**Tests.** `TestAReadOfStateFailsIfARollbackTakesWhatAnEarlierPageHad`, `TestAFollowerIsResetIfARollbackTakesWhatOnlyALaterPageOfItsReadHad` and `TestAListingOfEntriesFailsIfARollbackTakesWhatAnEarlierPageHad` failed first.
`TestAnExportFailsIfARollbackComesBetweenItsMessagesAndItsEntries` has the export, and `state-pages.test.ts` the TypeScript client. HTTP uses the Go code.
