# A renewal that was turned down on a new link locked a TypeScript client out

**State:** fixed

**Found** by a model-run tester. The client stayed `connecting`, with an hour of its earlier grant left.

**Cause.** It dialled only while it had a current grant, and the goodbye discarded that. It also had [the Go peer's mistake](record-two-bad-renewals-lose-good-grant.md).

**Fix.** `StandIns` keeps the earlier grants by the Go peer's rule, and the client dials with those alone if it has no other.

**Cost.** After a refusal a Hello can carry two more grants.

**Tests.** "bad renewals with no link" in `sdk/js/test/held-grants.test.ts`.
