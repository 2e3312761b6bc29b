# A fork of the map locks out the users of an issuer that an older release had added

**State:** fixed

**Found** by a model-run tester of the fixes to recovery. It came with [the fix for dropped issuers](tools-reconcile-trusts-dropped-issuer.md).

**Cause.** A map of 0.3.0 does not record whether a key was added or dropped, so a key that one side lacks counts as dropped.

**Fix.** A map says in `noted_since` from which ancestor its record is unbroken. A side whose record reaches back to the parting, and has no turn of the key since, never had it. So the key stays trusted whichever tool added it, if today's has signed the other side.
The first attempt only let `reconcile --keep` settle the key, and wrongly held that nothing more was possible. The tester's script now passes.

**Cost.** About 20 bytes in each map.

**Older tools.** Only tools that can no longer talk to a bridge leave the record out. If such tools have signed both sides of a fork, the key is untrusted until `reconcile --keep`. No fix is possible there: a key that one side added and a leaked key that the other dropped give the same two maps.

**Test.** `TestNoMixOfToolsHidesADroppedIssuerAndTodaysHidesNoAddedOne` and `TestTheKeptSideSettlesAnIssuerOfWhichNoSideHasARecord`, which failed first. `TestAnAddedIssuerOutlastsAForkThatIsOlderThanTheMapsLineages` covers a long fork.

**Since then.** Those tests went in 8b6b76a7, when the map became [facts that merge](../map-facts.md).
