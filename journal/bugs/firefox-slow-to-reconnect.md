# In Firefox, a client stayed cut off for 20 s after an outage

**State:** fixed

**Found** by a model-run tester. After a minute or two of refused connections, a post took 16 to 17 s.

**Cause.** Firefox holds back a WebSocket to a URL that has failed, half as long again each time, for up to a minute.

**Fix.** After three failures the client asks the URL with `fetch`, which Firefox does not hold back, and dials once the bridge has answered. In Firefox, after an outage of 150 s, the post then took 0.1 s. A changing query does not escape the back-off. A changing path does, but proxies route by it.

**Cost.** One more handshake after such an outage. A Content Security Policy that forbids the request turns the probes off, which is untested. Where no probe passes for another reason, as at a bridge of 0.9.0, the client dials blind after twice the outage's length, and at least every 65 s.

**Test.** `firefox.test.ts` models the back-off, and shows the miss without the probes.
