# A restore let revoked users back in, without a word

**State:** fixed

A model-run tester of the operator's tools found it. The only record was in the data folder, which a restore replaces.

A bridge keeps a second copy beside its map, reads both when it starts, and passes what it has to the others before they admit anyone. So one surviving host keeps them all. `shardline revoke` keeps the same file in the network's folder, and `force` hands those to its survivors first, for a restore on new hosts alone.
What a backend revoked since the last backup is lost only if every host of the network is, as its messages are.

Test: `TestARestoreKeepsTheRevocationsSinceItsBackup`, which failed first.
