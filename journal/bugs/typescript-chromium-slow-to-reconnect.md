# After an outage of a minute, Chromium delays the client's return past the 3 s

**State:** open

**Found** by a model-run tester of the TypeScript client, on the real programs.

**Cause.** Chromium delays a page's WebSockets after many failures, and the client gives a dial up after 2 s.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run typescript-chromium-slow-to-reconnect`, which is expected to fail.
