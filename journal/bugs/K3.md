# A channel that was stalled at subscription missed a post that was logged long before and committed afterwards

**State:** fixed

It was a documented exception, and a model-run tester of clients' records reproduced it (`record-K3-stalled-subscription-misses`).

**Cause.** Such a channel started 15 s before the call. But an entry keeps its stamp for as long as a stall keeps it uncommitted.

**Fix.** Every `Fresh` carries the seat's committed time, and a bridge that has no answer from a home passes the last one on. "Now" is then just after that time, which no later commit can precede.
A bridge that started during the stall has heard none. The peer then asks for 15 s before the call, and marks that as a guess, which the home moves back to 15 s before the gap between terms that it lies in.

**What failed.** The gaps alone are not enough: seats that are frozen together can go on in the same term. Starting from the channel's first message when nothing is known would replay a whole history to a reader who asked for none.

**Cost.** 9 bytes in each `Fresh`. The start can be early, so a reader may get the last tick's messages from before the stall, or more if only its own bridge was cut off.
One case is still a guess: no bridge that the peer asks has ever heard from the home, and the home goes on without an election.

**Tests.** `TestAStalledChannelGetsAPostThatWasLoggedLongBeforeTheCall`, `TestAGuessedStartGoesBackPastWhatTheLastTermMayNotHaveCommitted`.

**A second reader,** a model, found no proof that the last case cannot be mended. The home could note a long delay of a commit as it does a gap. That is untried, and three runs did not reproduce the case.
