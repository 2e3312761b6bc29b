# A crash could leave a Go outbox post's text in `TMPDIR`

**State:** fixed

**Found** by a model-run tester. `Cancel` then left that copy.

**Cause.** renameio drafts in `TMPDIR` if that is on the same mount.

**Fix.** Every draft lies beside its file, where the outbox's next start removes it.

**Cost.** None is known, and nothing was measured.

**Test.** `TestNoDraftIsMadeInTheTemporaryFolder`.
