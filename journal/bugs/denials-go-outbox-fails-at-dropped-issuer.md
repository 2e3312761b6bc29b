# The Go outbox failed every post while the backend signed with a dropped key

**State:** fixed

**Found** by a model-run tester. The operator replaced a leaked issuer key, and the backend got the new one 20 s later. All 10 posts of that time failed for good.

**Cause.** The outbox had a rule of its own, which looked only at the grant's expiry.

**Fix.** The peer says with each denial whether it lacks a grant or a right, and the outbox repeats the first kind.

**Cost.** See [the design](../denials.md).

**Test.** `TestEveryCallMeetsTheCasesOfDenials`, the case `a-leaked-issuer-key`.
