# In shared tabs, `cancel` said "cancelled" of a post that was in the channel

**State:** fixed

**Found** by a model-run tester, in Chromium. The host had changed during its `send`.

**Cause.** Nothing marked the repeated call as one.

**Fix.** A repeat is in doubt. See [the design](../paused-tabs.md).

**Cost.** After a change of host, a repeated post can end as maybe saved although it never was.

**Test.** "a post that was saved while its tab was away is never called cancelled", in `tab-turns.test.ts`.
