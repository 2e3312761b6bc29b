# A fork of the map locks out the users of an issuer that 0.3.0 had added

**State:** open

**Found** by a model-run tester of the fixes to recovery. It came with [the fix for dropped issuers](tools-reconcile-trusts-dropped-issuer.md).

**Cause.** A map of 0.3.0 does not record whether a key was added or dropped, so a key that one side lacks counts as dropped. `reconcile --keep` does not overrule that.

**Tried.** Nothing yet. The rule errs on the safe side, and adding the issuer again should cure it. Letting `--keep` settle a key for which neither side has a record is the form to try.

**Test.** `test/known/run recovery-fork-drops-added-issuer`, which is expected to fail.
