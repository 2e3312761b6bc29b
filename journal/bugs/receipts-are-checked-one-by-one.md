# A burst of signed receipts held up the frames behind it

**State:** fixed

**Found** by CI on an overloaded machine, before any release had it. Three TypeScript tests ran out of time.

**Cause.** Over `ws://`, the client awaited [each signature](K18.md) before it began the next.

**Fix.** It starts the checks as the receipts arrive, and still takes their results in order.

**Test.** `sdk/js/test/client.test.ts`. On busy cores its 10,000 posts took 12 s without signatures, 30 s with them, and 11 s with this fix, in one run each.

**Cost.** None.
