# In TypeScript, `ready` resolved with no start fixed, for a subscription made in the handler of a stalled one

**State:** fixed

**Found** by reading, by a model-run tester of the readers, and repeated in the test. A message that was saved after that `ready` could be missed.

**Cause.** A subscription that is made while its predecessor's handler runs is ready at once, since it goes on from that one's place. A stalled subscription from `"beginning"` has no place yet. This came with the fix of the deadlock in such a handler.

**Fix.** A predecessor with no place and no anchor holds nothing up, and hands nothing on.

**Cost.** None. **Test.** "a subscription that follows one with no place is not ready until it has its own" in `remount.test.ts`, which failed first.
