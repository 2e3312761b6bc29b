# With `event-source-polyfill`, a stream ended for good at its first reconnection

**State:** fixed

**Found** by a model-run tester.

**Cause.** That library resumes with the parameter `lastEventId`, which the peer refused as unknown.

**Fix.** Both streams take it in place of the header. It comes from [the unreleased work](../unreleased-work.md), and costs nothing.

**Test.** `TestAStreamResumesFromAnIDInItsURL`.
