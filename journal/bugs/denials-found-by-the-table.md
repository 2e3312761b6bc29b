# Three more wrong outcomes of denials

**State:** fixed

**Found** by replaying one table of cases through every call. A banned user's Go sends said "try again" until her grant ended. Signals were denied without a call of the backend, and a banned peer's were never denied. A backend that was revoked in a `members` channel was not told so.

**Cause.** A held grant that was over 6 s older than the revocation passed for a slow clock's, even after the backend had failed. Signals had no appeal. The bridge matched `members` against the backend's own name to see what a revocation takes.

**Fix.** A failed call goes before the guess at the clock. Signals follow the same rule as posts, within their 3 s. A grant with `act_for` loses by any revocation under its `members`.

**Cost.** See [the design](../denials.md).

**Test.** `TestEveryCallMeetsTheCasesOfDenials` and `sdk/js/test/denial-cases.test.ts`, the cases `a-ban`, `a-channel-that-was-just-joined` and `a-kick-and-a-slow-clock`.
