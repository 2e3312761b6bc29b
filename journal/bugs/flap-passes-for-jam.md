# A cut that blinked passed for a jammed link, and the peer needed up to 15 s to return

**State:** fixed

**Found** by a model-run tester, in [an unreleased fix](jammed-host-never-connects.md). A cut opened for 0.3 s beside a dead bridge, and one or two of 240 Go peers were then 10 to 15 s late.

**Cause.** A dial that connected late counted as a queue, but a lost SYN makes it late too. The peer's one patient dial could then go to the dead bridge.

**Fix.** Only the round trip that the kernel has timed for the handshake counts. The tester's script then had all peers back in 1 s.

**Cost.** A jam is noticed only on Linux.

**Test.** `TestTheEndOfACutIsNotTakenForAFullLink` has such a blink.
