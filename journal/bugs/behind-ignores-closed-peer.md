# `Behind` ignored a send that a closed peer had turned away

**State:** fixed

**Found** by a model-run tester. A pipeline that went on through a new peer could overtake the retry of a send that had ended with `ErrClosed`.

**Cause.** That error was not among those that ask for a repeat.

**Fix.** It is now, and the sends behind it end with the same error.

**Cost.** None. Nothing ties a send to one that is still open on another peer.

**Test.** `TestASendDoesNotOvertakeOneThatAClosedPeerTurnedAway`.
