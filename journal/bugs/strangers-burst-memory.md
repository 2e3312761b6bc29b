# Strangers' unfinished headers and certificates take a bridge far past its `--memory`

**State:** fixed

**Found** by a model-run tester, on bridges with `--memory 256MiB`. No caller had a grant.

| callers | peak before | after, in one run |
|---|---|---|
| 100 with 1 MB of short header lines, at the bridge's own port | 979 to 1,157 MiB | 68 MiB |
| The same at the web port | 1,315 MiB | 76 MiB |
| 2,000 with most of a certificate of 250 KB | 651 to 667 MiB | 39 MiB |

**Cause.** The strangers' allowance began with the first frame. Before that, only Go's own limits applied: 1 MB of headers, which take ten times as much in a map, and 256 KB of certificates. The door bounded its connections by the limit on open files alone.

**Fix.**

- A handshake has 8 KiB, whether it is accepted or dialled. With a cipher that stays with `crypto/tls`, the messages that may follow a handshake are bounded too.
- Every HTTP server has a `lobby`. A request is charged by its bytes and lines until it has shown a grant, a token or a signed order. An ordinary browser's is free. When the port's allowance is spent, the oldest holder is closed.
- The door keeps at most an eighth more connections than `--memory` has links.

12,000 callers that each left the largest free frame unfinished then took such a bridge to 165 MiB, and to 191 MiB without AES, in one run each. It had no peers.

A small `MaxHeaderBytes` alone would not do. 16 KB of short lines still take 300 KB, browsers send cookies unasked, and the API's bookmarks need 1 MB.

**Cost.** In a crowd that is larger than a bridge can hold, the last callers are turned away and dial again, where they used to wait. Admin and web ports take 64 KiB of headers, not 1 MB. An admin port keeps at most 256 new connections, or 64 that have been used.

**Tests.** `TestEveryServerClosesAStrangerWhoseHeadersWouldFillItsMemory`, those of `internal/link/lobby`, `TestALongHandshakeIsCutShort`, `TestALongMessageAfterAnotherSuitesHandshakeIsCutShort`, `TestADialEndsIfItsAnswerHasALongCertificate` and `TestTheDoorKeepsNoMoreCallersThanMemoryHoldsHoweverManyFilesMayBeOpen`.
