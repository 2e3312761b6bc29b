# A restore from a colleague's copy of the folder trusted a dropped issuer key again

**State:** fixed

A model-run tester of the operator's tools followed the restore's steps from a folder that had missed the dropping of a key. They overwrote the hosts' maps, `check` passed, and a new grant from that key posted.

Only `network.map` recorded a bridge's map. The bridge keeps a copy in `network.map.forks`, and in each backup. Started with an older map, it goes by the one that it had, and the folder learns that.
Started with one that has forked from it, it keeps its own as a rival, [heeds what that has given up](tools-reconcile-trusts-dropped-issuer.md), and `check` fails until `reconcile`.
At first only the restored bridge heeded it, and the test failed whenever its user chose another. Bridges pass their rivals on to each other.

The cost: overwriting `network.map` cannot take a bridge back. A change that is later than the backup is still unknown if every host is lost whole, until a peer shows it.

Tests: `TestARestoreFromAnOldFolderTrustsNoDroppedIssuer`, `TestBridgesThatAreGivenAnOlderMapGoByTheOneThatTheyHad`. The older tests of such restores also delete the hosts' copies, so that they still show what only a peer knows.
