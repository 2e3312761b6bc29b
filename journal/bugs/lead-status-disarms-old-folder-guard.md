# After `status`, an old list of issuers drops a colleague's without `--yes`

**State:** open

**Found** by a model-run tester. The command says so only afterwards.

**Cause.** [The guard](access-old-folder-relists-dropped-issuer.md) compares with the folder's map, which any command brings up to date unseen.

**Not tried yet.** Ask for `--yes` at every drop, which breaks the documented steps for changing the key, or have flags that add and drop one issuer.

**Test.** `TestAStatusDoesNotLetAnOldListDropAnIssuer` is expected to fail.
