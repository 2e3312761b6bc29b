# Tails and exports gave a live post as deleted

**State:** fixed

**Found** by a model-run tester under random load, and then in 2 of 2 runs on real processes. A move would have dropped the post's text.

**Cause.** No deletion is saved for an expired post, so a tail takes the text out of one whose user has been erased. It judged expiry by the latest cutoff of any prefix.
A post that is saved during its user's erasure can stay, though the erasure's time covers it. So another prefix's retention blanked it.

**Fix.** The tail goes by the cutoff of the post's own channel. The other uses of the latest cutoff were read, and none of them changes a record.

**Cost.** None is known, and nothing was measured.

**Test.** `TestAnotherPrefixsRetentionBlanksNoPostInATail` failed first.
