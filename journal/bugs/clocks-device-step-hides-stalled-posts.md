# A step of a device's clock made a TypeScript subscription to a stalled channel miss posts

**State:** fixed

**Found** by a model-run tester.

**Cause.** The start was fixed by the wall clock and the last beat's offset, so it lay an hour ahead.

**Fix.** It is fixed by `steadyMs`, which can only lag. The link's lag is measured by that too.

**Test.** `sdk/js/test/anchor.test.ts`, seen failing.

**Cost.** None.
