# A restored backup was deleted, and a force from it then stopped a running shard

**State:** fixed

A model-run tester restored a backup on a bridge whose seat had moved. The bridge deleted it after 5 s. A force from that bridge was signed all the same, and could never begin.

**Cause.** A backup passed for a former seat's data. And the command took a bridge with neither a seat nor a copy for one that had not said what it holds, so it skipped its checks.

**Fix.** A bridge [never deletes a backup by itself](leads-healing-deletes-copy-from-before-force.md). A list of copies that lacks the shard now counts as holding nothing.

**Cost.** The backup takes room until the bridge gets a seat in that shard, or its data folder is emptied.

**Tests.** `TestASurvivorWithNeitherSeatNorCopyIsRefused` and `TestARestoredBackupWithoutASeatIsNotDeleted`.
