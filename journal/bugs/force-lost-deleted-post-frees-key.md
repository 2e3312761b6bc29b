# A restore that loses a post and its deletion frees its send key, so a retry brings the text back

**State:** open

**Found** by a model-run tester of [K12's fix](K12.md). A post is saved and deleted after a backup, which is then restored with `--empty` beside two seats that have both.

**Cause.** The epoch begins only with the deletions of messages that the survivor has. Any lost message's key is free again, so that its sender can repeat it, and this one is no exception.

**Why it stays.** A fix is possible, and was not built. The later copy would have to hand over the erased records too, and the new epoch hold each key by a deletion of an ID whose `seq` it is about to use again.
That came too late to be tested against every client's handling of such an ID. It takes a sender that repeats a post which has been deleted meanwhile, across a restore.

**Test.** `TestARestoreKeepsTheKeyOfADeletedPostThatItLoses`, which is expected to fail.
