# `shardline revoke` succeeded and the user stayed, if the backend's clock was ahead

**State:** partly fixed

It was a known exception, and a model-run tester of leads showed it. The command signed its own machine's time, and bridges take an `iat` up to 5 minutes ahead.

Bridges note how far ahead the grants of any user have lately been, and answer a revocation with the latest `iat` that an earlier grant can have. The command revokes again through that. This also covers a user who has not connected yet, and an operator's clock that is behind.
The cost: while one backend's clock is ahead, a new grant from another lets the user back in only after that lead, and the command says until when.

What remains: if no grant of that backend has reached any bridge for five minutes, its lead is unknown, and a grant that it issued within the lead and that is first shown after the command is spared. It has the same claims as a grant that a backend with the right time issues after the command, which must let the user back in, so no bridge can tell them apart. Only voiding five minutes ahead every time would close that, and would keep every user who is let back in waiting as long.

Test: `TestRevokeVoidsTheGrantsOfABackendWhoseClockIsAhead`, which failed first. `TestRevokeVoidsTheGrantOfAFastBackendThatNoBridgeHasSeen` shows what remains, and is expected to fail.

Its find is `leads-K15-revoke-spares-fast-backend`.
