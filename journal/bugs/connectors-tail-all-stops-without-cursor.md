# `tail --all` into a slower reader ended with status 0, half a line and no cursor

**State:** fixed

A model-run tester of the connectors found it, with one SIGTERM.

**Cause.** After a signal it went on writing all that it had read ahead, gave up after a second in the middle of a write, and dropped the error. A write that failed was taken for a peer that had gone.

**Fix.** It takes no event after the signal, writes whole lines in pieces of 4 KiB, and waits while those go out. On every way out it prints the cursor of the last line written. If nothing goes out for 5 s, or a write fails, it exits 1.

**Cost.** A write for each 4 KiB in place of each 128 KiB, which was not measured. A tail whose reader is stuck takes 5 s to end, unless it gets a second signal.

**Left as it is.** `tail --all | head` ends by SIGPIPE with no cursor. The last line written lies past all that `head` left unread in the pipe, so that cursor would skip messages.

**Tests.** `TestATailIntoASlowReaderEndsWithWholeLinesAndTheirCursor`, `TestATailWhoseOutputFailsSaysWhereItWas`.
