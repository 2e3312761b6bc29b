# The chat page lost the text of a post that was denied later

**State:** fixed

**Found** by a model-run tester, who posted offline, revoked the user with a backend that stopped granting, and went online. A reload lost the text. Without one, the denial stayed on the page after later posts had been saved.

**Cause.** The client removes a failed post from its storage, and the page had it only in memory, with no way to act on it.

**Fix.** The page keeps failed posts in `localStorage`, and shows each with Retry and Dismiss. Retry uses the old send key, so a post that did get through is not saved twice. The reason goes once a later post to the channel is saved. A line above the messages points to those in other channels.

The first form stored a post only when it had failed. But the client removes it first, and a reload between the two still lost it. So a page that ends also notes its unsettled posts, and the next one keeps those that have left the outbox.
Noting every post as it is written would cover a crash at that moment too. It would also put all text, deleted messages' included, in a second place on the disk, which holds only 5 MB.

**Limit.** A page that crashes in the moment between the removal and the event loses that text. If `localStorage` is full, the row says that it cannot be kept.

**Tests.** Both in `page-refused.test.ts` run in Chromium against real bridges, and failed first.
