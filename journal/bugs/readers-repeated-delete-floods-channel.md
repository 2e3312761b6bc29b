# Each repeat of a deletion saved another record

**State:** fixed

A model-run tester of readers found it: 300 repeats of one `DELETE` gave every reader 300 unread, in slow mode too.

**Cause.** Each call had a new random key, and seats save a repeated deletion because they cannot all tell alike that its message is erased.

**Fix.** The leader answers a deletion of an erased message before the log, and has one that is being deleted join that flight. That holds for any client. Ours also make the deletion's key from the message's ID, so that a user's repeat gets the first ack.

**Tests.** `TestAMessageGetsOneDeletionWhateverTheirKeys`, `TestARepeatedDeletionGetsTheFirstAck`.
