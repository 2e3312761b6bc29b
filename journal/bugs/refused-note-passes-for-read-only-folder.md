# `erase` and `revoke` took any refused permission for a read-only folder

**State:** fixed

**Found** as a model-run tester's lead, and then shown in a test. If only the note's file or its lock was refused, as after a command under `sudo`, the command warned and succeeded. A restore from that folder would then lack the erasure or the revocation.

**Cause.** The command judged the folder by the error of one file.

**Fix.** It excuses the error only if the folder also refuses a new file. Otherwise it fails, and says that the bridges have the order and the folder does not.

**Cost.** None.

**Test.** `TestARefusedNoteInAWritableFolderFailsTheCommand`, which failed first.
