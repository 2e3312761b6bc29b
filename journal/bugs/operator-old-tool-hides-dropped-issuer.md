# A fork trusted a dropped issuer again if 0.3.0's tool had signed one of the maps

**State:** partly fixed

**Found** by reading the code, and then shown by the test. The test signs the fields that 0.3.0 knows, and does not run that release.

**Cause.** That tool leaves out `issuer_turns`. Its map then looked like one from before the issuer was added, so the side that still listed the key won, in bridges and in `reconcile`.

**Fix.** A map also records the version of each key's last turn, in `issuer_turned`. A side that descends from that version and lacks the key has dropped it, whatever it records.
Raising the format would have stopped the old tool, and also every released bridge and client.

**What remains.** A key that 0.4.0's tool added has no such version, nor has a map that it signed last. The old tool also leaves out `tuned`, so `reconcile` may propose the other side's limits, which it says and `--keep` overrules.

**Test.** `TestAnIssuerStaysDroppedThoughAnOldToolHasLeftOutTheRecordOfThat`.
