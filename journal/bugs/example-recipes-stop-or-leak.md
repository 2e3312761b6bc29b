# The example app stopped for good, opened blank, or let a blocked user through

**State:** fixed

**Found** by a model-run tester, and by checking the example for each of the chat page's bugs.

**Cause.** Each had its own. A stranger's 122-byte name made a channel name that ended the list of conversations. A first page of deletions left a room blank. Nothing reopened what a passing denial had ended. A block left out the conversation's threads, and each repeat made the grant longer. The page dropped the text of a failed post, previews showed edited-away text, and own posts were unread.

**Fix.** The first four are mended where they were, the first also in the Go example. For the rest the example and the page now run the same classes. [The design](../the-page-and-the-example.md) lists them.

**Cost.** A device that stays shut out asks again every 2 to 5 s. The example's markers have another form, so those that it saved earlier count as none.

**Test.** Five in `chat-app-parts.test.ts`, from "a stranger with a long name…" on, the tour, and `TestBobFindsTheConversationInHisInbox`.
