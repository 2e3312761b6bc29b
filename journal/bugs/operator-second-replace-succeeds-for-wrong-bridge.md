# The loser of two `network replace` commands exited 0, though its bridge got no seat

**State:** fixed

**Found** by a model-run tester, who ran `replace b3 b5` from an old copy of the folder while `replace b3 b4` was copying.

**Cause.** The command took any bridge without seats for its own interrupted run.

**Fix.** It refuses if another command has marked the bridge as leaving, and its own successor has none of the seats. That costs nothing.

**Test.** `TestAReplaceDoesNotTakeAnothersMovesForItsOwn`, which failed first.
