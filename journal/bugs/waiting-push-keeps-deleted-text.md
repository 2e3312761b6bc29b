# A push that waited for its round still had the text of a deleted message

**State:** fixed

**Found** by a model-run tester who read how a bridge with many phones spaces its writes. A test of the roster then showed it. It has not been tried on a running network.

**Cause.** A deletion erased its message from the channel's window, but two other places held payloads: the runs that wait for a round, and the rounds that wait for a phone's turn.
So for up to 0.8 s after a post, a bridge that had its deletion could still push the text, even to a phone that had subscribed since. The deletion came with it, or just behind it.
The first of those places is as old as deletions. A Go app never saw that text, because its peer's own window erases it on arrival.

**Fix.** A deletion erases its message from both places when it reaches the roster.

**What is left.** A frame that is already in a connection's queue counts as sent, and is not rewritten.

**Test.** `TestAPushThatWaitsLosesItsPayloadToADeletion`, whose three cases all fail without the fix.
