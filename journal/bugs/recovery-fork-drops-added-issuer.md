# A fork of the map locks out the users of an issuer that 0.3.0 had added

**State:** partly fixed

**Found** by a model-run tester of the fixes to recovery. It came with [the fix for dropped issuers](tools-reconcile-trusts-dropped-issuer.md).

**Cause.** A map of 0.3.0 does not record whether a key was added or dropped, so a key that one side lacks counts as dropped.

**Fix.** `reconcile --keep` now settles a key of which no side has a record, and the command says so. While the fork lasts the key stays untrusted, and no fix is possible: a key that one side added and a leaked key that the other dropped give the same two maps.

**Cost.** The issuer's users are denied until the operator has reconciled.

**Test.** `TestTheKeptSideSettlesAnIssuerOfWhichNoSideHasARecord`, which failed first. `test/known/run recovery-fork-drops-added-issuer` shows the rest, and is expected to fail.
