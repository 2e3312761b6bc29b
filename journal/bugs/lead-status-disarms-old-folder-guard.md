# After `status`, an old list of issuers drops a colleague's without `--yes`

**State:** fixed

**Found** by a model-run tester. The command said so only afterwards.

**Cause.** [The guard](access-old-folder-relists-dropped-issuer.md) compared with the folder's map, which any command brings up to date unseen.

**Fix.** A folder keeps in `network.map.lists.1` the issuers and dial ranges that it was last given, or that it had before it first learnt a newer map. The guard compares with those, and only giving a list changes them. So repeating a refused command no longer gets it through either.

**Options.** Asking for `--yes` at every drop would break the documented steps for changing the key. Asking only when one command both adds and drops would miss the last of those steps, which only drops.

**Cost.** One small file. Dropping a colleague's issuer needs `--yes`, even after `network show`. A folder that a command of 0.8.3 has already brought up to date cannot tell what its operator saw.

**Test.** `TestAStatusDoesNotLetAnOldListDropAnIssuer`, which failed first.
