# Clients that share a narrow link keep it full with their own dials

**State:** partly fixed

**Found** by a model-run tester. A hundred TypeScript clients on 512 kbit/s had a third of a short burst after 75 s. Go peers did the same.

**Cause.** The queue made both bridges seem silent, so each client moved and dialled, and the handshakes kept the queue full.

**Fix.** Both clients notice [their own link's queue](../patient-dials.md#a-link-that-its-own-dials-keep-full), and put off dials and moves for up to 10 s. All posts then came in 38 and 60 s in TypeScript, and in 33 and 71 s in Go.

**Left.** The link needs only 22 s. A client that has heard nothing late from its primary still moves, and one without any link dials at its usual pace, unless [the queue outlasts its dials](jammed-host-never-connects.md).

**Cost.** If a cut follows such a queue and the old links do not survive it, the client is up to 10 s late.

**Tests.** `congestion.test.ts` and `congestion_test.go`. `TestKnownPeersOnANarrowLinkNeedLittleMoreThanItsTime` is expected to fail: in its model of a link of 100 packets a second, 150 Go peers without a link need 13.5 s, where their packets need 4.5 s. With 200, half had no bridge after 3 minutes.
