# With 2,000 subscriptions, a post of 10 KB waited 9 s after each connection

**State:** fixed

A model-run tester found it with round trips of 280 ms and no fault.

**Cause.** Only the answer to a ping shows that bytes have crossed. Large writes got their ping only after the `Welcome`, so the joins that left ahead of it seemed to fill the link until the next keep-alive.

**Fix.** Large writes get their ping before the `Welcome` too. Only the small `Proof` precedes the `Hello`, so no ping can overtake that.

**Test.** "the joins that go ahead of a bridge's welcome hold up no post" in `sdk/js/test/held-up.test.ts`. It took 8,960 ms before the fix.
