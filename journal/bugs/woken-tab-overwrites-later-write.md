# A tab that woke overwrote a value that the device had saved long after its call

**State:** fixed

**Found** by a model-run tester, in Chromium. Two tabs were paused, and a third had taken over.

**Cause.** The late call entered as the newest write.

**Fix.** It keeps the place of its call. See [the design](../paused-tabs.md).

**Cost.** Four small puts and two removals with each write to state. Calls go by the device's clock, so a step of that can misplace a late write. The time was not measured.

**Test.** "a woken tab's write that reached no host yields to a later one", in `tab-turns.test.ts`.
