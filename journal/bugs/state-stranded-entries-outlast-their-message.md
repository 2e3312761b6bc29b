# Stranded entries about an erased message stayed, and failed `network check`

**State:** fixed

**Found** by a model-run tester, before the release. The same went for a message whose retry had been deleted.

**Cause.** Only a tombstone at its own stamp told that a message had gone, and neither case made one.

**Fix.** A bridge adds that tombstone when it drops such a stranded post, and a holder makes an alias to an erased retry too.

**Test.** `TestStrandedEntriesGoWithTheirMessage`, seen failing first.
