# A cut that dropped only the replies passed for a jam, and a Go peer needed up to 20 s to return

**State:** partly fixed

**Found** by a model-run tester, beside a dead bridge. After such cuts of about 20 s, 10 of 1,800 returns took over 3.5 s, the slowest 12.9 s. Release 0.11.1 brought it.

**Cause.** [The rule for jams](flap-passes-for-jam.md) trusts the kernel's time for TCP's handshake. A repeated answer echoes the first SYN's timestamp, so lost answers make that time long too. The peer's one patient dial could then go to the dead bridge.

**Fix.** A jam ends if a dial's next step, TLS or the challenge, comes within a second of TCP's. Behind a real queue it takes as long again.
Waiting for that step before believing in a jam was not built, since each jammed peer would go on dialling for one more long round trip.

The tester's script showed in its second cut before. It then held in all 8 cuts of 400 peers, with 2.0 s at worst.

**Cost.** None that we know of. The rig's jams were not run again, and the model's test of one still passes.

**Left.** A cut that opens for a moment can let TCP's answer through, and not the next. With a blink of 0.2 s in the tester's script, 2 of 2,400 returns took over 5 s, the slowest 5.2 s. Those were not traced.

**Tests.** `TestTheEndOfACutOfRepliesIsNotTakenForAFullLink` failed first. `TestKnownACutOfRepliesThatLetsOnlyOneThroughIsNotTakenForAFullLink` is expected to fail.
