# A revocation's test failed if a second ended just before the call

**State:** fixed

**Found** by a model-run soak, once in about ten runs of the package on crowded cores. It had never failed in CI.

**Cause.** The test's. `TestARevocationBesideAStalledShardVoidsNoLaterGrant` read the clock, called `Revoke`, and wanted no grant void from after
that reading. It lost its processor for 6 ms in between, and a second ended meanwhile. `Revoke` rightly voided the second in which it was called.

**Fix.** The test reads the clock when the call first uses its context, which is before any bridge is asked. It still fails, by 5 s,
if `Revoke` follows the bridges' clocks.

**Cost.** None.
