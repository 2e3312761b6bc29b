# From a read-only folder, `network replace` and `network add` failed

**State:** fixed

**Found** by a model-run tester. `revoke` and `erase` did their work and exited 1.

**Cause.** A list of hosts was stored before it was handed out, and an error in that ended the command.

**Fix.** It is learnt like any other change, so the command warns and goes on. `revoke` and `erase` warn too if the folder is read-only, and still fail if its disk is full.

**Test.** `TestAnOldFolderThatCannotBeWrittenReplacesABridge`, seen failing. No test covers `revoke` and `erase`, since root can write to any folder.

**Cost.** None.
