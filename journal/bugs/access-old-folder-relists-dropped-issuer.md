# Adding an issuer from an old folder brought a dropped one back

**State:** fixed

**Found** by a model-run tester. It also dropped the successor, and exited 0.

**Cause.** `--issuer` and `--dial-range` replace a whole list, which the operator wrote by the old map. The command learnt the newer one, and signed over it as if they had seen that.

**Fix.** `checkUnsurprising` refuses a list that undoes a change which the folder had not seen, or that names a dropped issuer, unless `--yes` is given. The command prints each issuer that it lists or drops.

**Test.** `TestAListFromAnOldFolderUndoesNothingUnasked`, seen failing.

**Cost.** A script that lists a dropped key again needs `--yes`.
