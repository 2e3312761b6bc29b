# The chat page called saved posts unsent, and lost a post whose tab closed at once

**State:** partly fixed

**Found** by a model-run tester. Two posts that had waited while a second tab closed came back as "not sent", one with its deleted text. A post was lost if its tab closed within 25 ms of Enter. A dismissed post stayed in the other tab, and a denied edit was gone after a reload.

**Cause.** A tab that ended wrote all waiting posts into one list, and nobody took them out of it when they were saved. Nothing held a text before the client had stored it, or held an edit at all.

**Fix.** `Unsent` writes each text under a key of its own at Enter, and any tab removes it when it is saved. A text whose tab has ended before the outbox had it is shown with Retry. [The design](../the-page-and-the-example.md) has the alternatives.

**Cost.** One write to `localStorage` for each post, and one removal. Waiting texts share its 5 MB. An edit that the client gives up after 29 days is dropped.

**Left.** After the browser is killed, a text of its last seconds can show as perhaps not sent, though it was saved or cancelled. The browser has lost the copy's removal, so it looks like a text whose tab ended at Enter.
It goes if its message is on the screen. Searching the history would find more of the saved ones, and none that was cancelled or has expired.

**Test.** The first five in `page-unsent.test.ts`, "a denied edit…" in `page-edits.test.ts`, and the end of `chat-app.test.ts`. The page's failed first, but for the one of a closed channel, which guards the new code.
"a saved post does not show as unsent after its browser is killed", in `known-page.test.ts`, is expected to fail.
