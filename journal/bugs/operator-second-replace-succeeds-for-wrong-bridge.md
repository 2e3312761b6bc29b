# The loser of two `network replace` commands exited 0, though its bridge got no seat

**State:** fixed

**Found** by a model-run tester, who ran `replace b3 b5` from an old copy of the folder while `replace b3 b4` was copying.

**Cause.** The command took any bridge without seats for its own interrupted run.

**Fix.** The fact `leaving/KEY` names the successor. Once all of a bridge's seats have been given away, `checkSuccessor` refuses any other, and names the right one. It is checked again in the command's turn, so the loser of a race retires nothing either.
If the successor dies, replace it first, and then repeat the first command with its heir. A model-run tester found that refused at first; `TestAReplaceIsFinishedWithTheHeirOfItsRetiredSuccessor` failed before the mend. Only the weaker check below applies then.

**What failed.** At first only a command that the folder had not seen counted. A second model-run tester got the same from one folder, after Ctrl-C, and retired a bridge by replacing it with itself.
The next fix asked whether the successor had any of the seats, which passed every bridge with seats of its own.

**Cost.** The fact grows by 41 bytes. Release 0.8.3 reads it as before. A replace that a command of 0.8.3 has begun names no successor, so only the weaker check applies to it.

**Test.** `TestAReplaceDoesNotTakeAnothersMovesForItsOwn`, `TestAReplaceIsFinishedOnlyWithItsOwnSuccessor` and `TestAReplaceThatLosesARaceRetiresNothing`, which all failed first, and `TestABridgeThatHasKeptASeatMayGetAnotherSuccessor`.
