# Go peers behind a queue of over 2 s never connected, and their dials kept it full

**State:** partly fixed

**Found** in [the million](../the-million-again.md), where one host was still full 200 s after the last post.

**Cause.** Every dial was given up after 2 s, before its answer came. And TCP's back-off was capped at 1 s, below the round trip, so each packet was sent several times.

**Fix.** A peer that finds a long queue makes one patient dial at a time, and the cap follows the round trip. [Jammed hosts](../jammed-hosts.md) has the figures.

**Left.** With still longer queues a host stays jammed, and so does one that does not run Linux.

**Cost.** A cut just after such a jam can cost a peer 20 s.

**Tests.** `TestPeersWhoseDialsKeepTheirOwnLinkFullGetIn`, `TestTheEndOfACutIsNotTakenForAFullLink` and `TestTCPsBackOffIsCappedAboveTheRoundTripForAsLongAsThatIsLong`.
`TestKnownPeersGetInThroughAQueueThatOutlastsAPatientDial` is expected to fail.
