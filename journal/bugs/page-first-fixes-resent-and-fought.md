# The first form of the page's fixes sent a cancelled edit, and fought with an older page

**State:** fixed

**Found** by a model-run tester, before the release, in four ways.

| what showed | cause | fix |
| --- | --- | --- |
| After a kill of the browser, a cancelled edit was published, and an expired post was published again. | The page sent any copy that was in no outbox, and the browser had lost the copy's removal. | Only the user sends a copy again. |
| A dismissed post came back. | A tab that was held up wrote the failure, and the text with it. | The failure has a key of its own. |
| A page of 0.11.0 and a new one overwrote a marker every 5 s. | Own posts made the marker's value longer than 0.11.0 reads. | They have an entry of their own. |

**Cost.** A post whose tab closes just at Enter waits for Retry. [The design](../the-page-and-the-example.md) has more.

**Test.** "a cancelled edit is not sent although…" in `page-edits.test.ts`, and "a user's offline posts…" in `page-unsent.test.ts`. The dismissed post has only the tester's script.
