# A host whose storage was fenced off ended subscriptions with `locked`, or blocked all posts

**State:** fixed

**Found** by a model-run tester, in Chromium. The second form took a tab that was closed between its fence and its theft of the locks.

**Cause.** The host passed its failed writes on, and kept its locks.

**Fix.** It closes its sessions and makes way. See [the design](../paused-tabs.md).

**Cost.** The tabs repeat their unanswered calls with the next host. That was not measured.

**Test.** "a host that meets the fence makes way, and ends no subscription and no call", in `tab-turns.test.ts`.
