# A tab that woke published a post that the user had cancelled in another

**State:** fixed

**Found** by a model-run tester, in Chromium. The post came behind its own correction.

**Cause.** The tab repeated its unanswered call, which entered as a new post.

**Fix.** The ledger says that the post has ended. See [the design](../paused-tabs.md).

**Cost.** One write to the storage for each failed post. That was not measured.

**Test.** "a post that was cancelled while its tab was away ends as cancelled there too", in `tab-turns.test.ts`.
