# `reconcile` trusted a dropped issuer key again

**State:** fixed

A model-run tester of the operator's tools dropped a key while one bridge was down, and later added two bridges there from an old folder. That side had the most bridges, so the joined map took its issuers, and a grant that had been denied posted again.

Two maps showed that they differed, and not which had changed. Keeping only the keys that all sides list would have shut out the users of a key that one side had added.
So a map counts how often each key has been added or dropped, and the side with the higher count decides. It also names the version that last changed a limit or dial range, and the latest of those hold unless `--keep` says otherwise.
A bridge does not wait for `reconcile`: it stops trusting a key as soon as it is shown a rival that has dropped it.

The cost: two optional fields in the map. Changes that 0.3.0 signed have no count, so there a key that one side lacks is not trusted. Until the fork ends, an operator's grant from the dropped key can still inspect the stale side, and do nothing else:
those bridges may know no other key, and the fork could then never be found.

Tests: `TestAMergeTrustsNoIssuerThatEitherSideHasDropped`, `TestAMergeKeepsTheSettingsThatWereMadeLast`, `TestAFolderWhoseIssuerAnotherSideHasDroppedCanEndTheFork`.

**Since then.** In place of `TestAFolderWhoseIssuerAnotherSideHasDroppedCanEndTheFork` there is now `TestAFolderWhoseIssuerAnotherHasDroppedCannotBringItBack`.
`TestAMergeKeepsTheSettingsThatWereMadeLast` and `TestAMergeTrustsNoIssuerThatEitherSideHasDropped` went in 8b6b76a7, when the map became [facts that merge](../map-facts.md).
