# `Tail` on a closed peer that never had a map waited 12 s

**State:** fixed

A model-run tester noted it. The call also ended with a timeout in place of `ErrClosed`.

**Cause.** The wait for a bridge's welcome did not look at whether the peer had been closed.

**Fix.** It ends with `ErrClosed` when the peer is closed.

**Test.** `TestATailOfAClosedPeerThatNeverHadAMapEndsAtOnce`.
