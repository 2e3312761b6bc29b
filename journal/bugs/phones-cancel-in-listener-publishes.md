# A post that was cancelled from the `post` listener was published, and the next one was never sent

**State:** fixed

**Found** by a model-run tester. The listener cancelled a post as it turned `sending`, and got `"cancelled"`.

**Cause.** The listener ran in the middle of the sender's step, before the attempt was recorded. The cancel saw no attempt, and the step then counted the next post as sent.

**Fix.** The outbox collects a step's changes, and tells the app once the sender has returned. Such a cancel answers `"maybe-saved"`.

**Cost.** None.

**Test.** "a post that the listener cancels as it leaves may be saved, and the next one is sent" in `endings.test.ts`.
