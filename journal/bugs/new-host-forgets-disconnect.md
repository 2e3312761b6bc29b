# A new tab that took over from a frozen host undid the device's `disconnect()`

**State:** fixed

**Found** by a model-run tester, in Chromium. Its queued post was sent.

**Cause.** Only tabs that had heard the status knew of it.

**Fix.** An offline host holds a lock that says so. See [the design](../paused-tabs.md).

**Cost.** One more Web Lock while the device is offline.

**Test.** "a new tab that takes over from a frozen host stays offline if the device is", in `tab-turns.test.ts`.
