# A backup that had lost `revocations.1` let a revoked user back

**State:** fixed

**Found** by a model-run tester, as a lead. On the real programs, a restore on new hosts passed without a word, and admitted the user. The network's folder had no note of the revocation, as when a backend makes it.

**Cause.** A backup without revocations has no such file, so a missing one meant that there were none.

**Fix.** Both kinds of backup keep a second copy in `db`. A bridge reads both, and deletes the second once it has stored its content. A following backup fills each from the other when it starts. Refusing the restore was the other option, but it brings no revocation back.

**Test.** `TestABackupThatHasLostItsFileOfRevocationsStillRestoresThem` failed first.

**Cost.** One more small file. A backup of one moment from an earlier release still has only one.
