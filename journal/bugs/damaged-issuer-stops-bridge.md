# A damaged issuer in the certificate chain ended the bridge at its next start

**State:** fixed

**Found** by a model-run tester of [the fix for a mismatched key](mismatched-certificate-stops-bridge.md), who took one line out of the chain's second certificate.

**Cause.** Only a fault in the leaf or the key was excused.

**Fix.** The bridge treats this fault as it does those. It holds its seats, serves no browser and is not ready until the files are mended.

**Test.** `TestADamagedIssuerDoesNotStopTheStart`, which failed first.
