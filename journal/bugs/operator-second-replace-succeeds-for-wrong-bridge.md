# The loser of two `network replace` commands exited 0, though its bridge got no seat

**State:** partly fixed

**Found** by a model-run tester, who ran `replace b3 b5` from an old copy of the folder while `replace b3 b4` was copying.

**Cause.** The command took any bridge without seats for its own interrupted run.

**Fix.** It refuses if an earlier command has marked the bridge as leaving, and its own successor has none of the seats. That costs nothing.

**What failed.** At first only a command that the folder had not seen counted. A second model-run tester got the same from one folder, after Ctrl-C, and retired a bridge by replacing it with itself.

**Left.** The map does not name the successor. So from the same folder, another successor still passes if it has seats of its own. That case has no test.

**Test.** `TestAReplaceDoesNotTakeAnothersMovesForItsOwn`, which failed first.
