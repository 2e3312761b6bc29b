# A watch's reset set back a marker that was past the loss

**State:** fixed

**Found** by a model-run tester, by reading.

**Cause.** A subscription is usually ahead of a watch. So after a force, a user can read and mark new posts before the watch finds that its own last head was lost.
The watch left out its `reset` only if that marker was still unchecked at the moment of the home's answer. One that had been checked earlier, or that came before a slow reader took the `reset`, did not count.
An app that followed the manual then moved its marker back, and showed posts as unread that the user had read.

**Fix.** Before it tells a `reset`, a watch asks the home about any later marker that the `reset` would set back. If that marker has survived, there is no `reset`. This costs one more round trip, only after a loss, and replaces two special cases.

**Tests:** `TestAReaderWhoHasReadOnPastALossIsNotSetBack` and `trail.test.ts`.
