# A push that waited for its round still had the text of a deleted message

**State:** fixed

**Found** by a model-run tester who read the code. A test of the roster then showed it. It has not been tried on a running network.

**Cause.** A deletion erased its message from the channel's window, but not from the runs that wait for a round. So a bridge that had the deletion could still push the text together with it.
A Go app never saw that text, because its peer's own window erases it on arrival.

**Fix.** A deletion erases its message from the waiting runs when it reaches the roster. That costs one pass over them for each run that has a deletion.

**What is left.** A frame that is already in a connection's queue counts as sent, and is not rewritten.

**Test.** `TestAPushThatWaitsLosesItsPayloadToADeletion`, which failed first.
