# `shardline revoke` succeeded and the user stayed, if the backend's clock was ahead

**State:** fixed, apart from a limit

It was a known exception, and a model-run tester of leads showed it. The command signed its own machine's time, and bridges take an `iat` up to 5 minutes ahead.

Bridges note how far ahead the grants of any user have lately been, and answer a revocation with the latest `iat` that an earlier grant can have. The command revokes again through that. This also covers a user who has not connected yet, and an operator's clock that is behind.
The cost: while one backend's clock is ahead, a new grant from another lets the user back in only after that lead, and the command says until when.

That missed a backend of which no bridge had seen a grant for five minutes. Now the first grant that shows such a clock after the command is voided by its date alone, in a ban that spreads like any other. [The journal](../revocations.md#clocks-that-no-bridge-has-seen) has the options.

**The limit.** A fast backend issues a grant dated T + 4 min just before the command at T, and the user first shows it at T + 4 min. A backend with the right time issues the same bytes at T + 4 min, and that must let the user in. Every bridge sees the same in both histories. So it is for a user who holds two such grants and shows the older first, and for a lead under 3 s.

It cuts the other way too. A grant dated T + 240 s that is shown at T + 5 s was issued either at T − 1 s by a clock 241 s ahead, or at T + 3 s by one 237 s ahead. The first must be void, so the second is too. A backend that signs anew at each call costs its user a second. One that caches that grant, or writes it once to a peer's file, leaves the user denied until it issues another.

Tests: `TestRevokeVoidsTheGrantsOfABackendWhoseClockIsAhead` and `TestRevokeVoidsTheGrantOfAFastBackendThatNoBridgeHasSeen`, which showed the fault before their fixes, and `TestOnlyTheFirstGrantOfAnUnknownClockIsVoided`. That a backend which goes on granting locks nobody out is shown by `TestARevocationByAnyClockCostsNothingIfAFastBackendGoesOnGranting`, `TestAnHTTPPeerLosesNothingToRevokeIfItsBackendGoesOnGranting` and the last test of `revoked.test.ts`.

Its find is `leads-K15-revoke-spares-fast-backend`.
