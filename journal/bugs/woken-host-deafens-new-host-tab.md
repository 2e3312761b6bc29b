# When a frozen host woke, the tab that had taken over went deaf

**State:** fixed

**Found** by a model-run tester, in Chromium. It said `connected`, and got no message and no answer.

**Cause.** The old host answered a queued hello. The tab took any second welcome for the next host's.

**Fix.** Messages name their term. See [the design](../paused-tabs.md).

**Cost.** One more field in the messages between tabs. A tab of 0.9.0 names no term.

**Test.** "a deposed host that answers an old hello does not deafen the tab that took over", in `tab-turns.test.ts`.
