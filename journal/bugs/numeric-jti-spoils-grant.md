# A grant or revocation with a numeric `jti` or `iss` was malformed

**State:** fixed

**Found** by a model-run tester. The documents say that other claims are ignored, and a backend may number its tokens.

**Cause.** The JWT library's claims have both as strings, though nothing here reads them.

**Fix.** `sharedClaims` takes any JSON for them. That costs nothing. Bridges and Go peers of earlier releases still refuse such a grant.

**Tests.** `TestAnAppsOwnClaimsChangeNothingInAGrant` and `TestAnAppsOwnClaimsChangeNothingInARevocation`, which failed first.
