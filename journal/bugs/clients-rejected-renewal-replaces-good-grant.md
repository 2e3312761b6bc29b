# A renewal that bridges turned down replaced a good grant

**State:** fixed

**Found** by a model-run tester. After such a renewal and a restart of its bridges, a peer was denied while its earlier grant was still current.

**Cause.** Both clients kept only the backend's latest grant, so only the open links had the good one.

**Fix.** Once a bridge turns a renewal down, new links are shown the earlier grant too, until that ends. A revocation or a dropped issuer does not bring it back.

**Cost.** One more grant in such a Hello.

**What failed.** At first the earlier grant gave way to any renewal that had not been turned down. Two bad renewals while offline then cost it.

**Test.** `TestARenewalThatIsTurnedDownLeavesNewLinksTheEarlierGrant`, and "a renewal that is turned down is explained" in `rejected.test.ts`. Both failed first.
