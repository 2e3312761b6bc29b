# A fork trusted a dropped issuer again if 0.3.0's tool had signed one of the maps

**State:** fixed

**Found** by reading the code, and then shown by the tests. They sign the fields that each release knows, and do not run those releases.

**Cause.** That tool leaves out `issuer_turns`. Its map then looked like one from before the issuer was added, so the side that still listed the key won, in bridges and in `reconcile`.

**Fix.** A key that one side lacks is trusted only on proof that it was added after the sides parted: the version of its last turn, in `issuer_turned`, or [the other side's unbroken record](recovery-fork-drops-added-issuer.md).
The first fix wanted proof of the drop instead, which a key of 0.4.0's tool never has, nor sides that have outrun their lineages. Raising the format would have stopped the old tool, and also every released bridge and client.

**Cost.** If 0.4.0's tool has added a key on one side and signed the other too, that key is untrusted until `reconcile --keep`. So a fork should be reconciled before the upgrade.
The old tool also leaves out `tuned`, so `reconcile` may propose the other side's limits, which it says and `--keep` overrules.

**Test.** `TestAnIssuerStaysDroppedThoughAnOldToolHasLeftOutTheRecordOfThat`, and `TestNoMixOfToolsHidesADroppedIssuerAndTodaysHidesNoAddedOne`, of whose 300 histories 40 trusted the dropped key before.

**Since then.** In place of `TestAnIssuerStaysDroppedThoughAnOldToolHasLeftOutTheRecordOfThat` there is now `TestAnIssuerStaysDroppedThoughAnOldToolHasLeftNoRecordOfThat`.
`TestNoMixOfToolsHidesADroppedIssuerAndTodaysHidesNoAddedOne` went in 8b6b76a7, when the map became [facts that merge](../map-facts.md).
