# After an outage of a minute, Chromium delays the client's return past the 3 s

**State:** open

**Found** by a model-run tester of the TypeScript client, on the real programs.

**Cause.** Chromium delays a page's WebSockets after many failures, and the client gives a dial up after 2 s.

**Tried.** Nothing was built. Probing with `fetch` before each dial would stop every dial on a page whose policy allows only `wss:`, and gain nothing behind a proxy that answers 502. Letting dials wait out Chromium's delay of up to 5 s would make a late return rarer, but a dial that is really stuck then blocks its address for as long.

**Test.** `test/known/run typescript-chromium-slow-to-reconnect`, which is expected to fail.
