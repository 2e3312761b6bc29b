# A repeat overwrote the one saved write among over 128 in doubt

**State:** partly fixed

**Found** by a developer, as a limit of [the order of writes](../order-of-writes.md).

**Cause.** An attempt names at most 128 later writes. Of more, it named the first and the last 64, and was saved if none of those was.

**Fix.** Such an attempt now only looks them up. If none was saved by a time at which all their attempts had lapsed, the client drops those doubts and goes on with the rest.

**Cost.** Two fields on the wire. Such a repeat takes 0.25 s for each 128 writes, and first waits up to 30 s for their attempts to lapse, so in Go it can be refused meanwhile.

**Left.** A leader of 0.11.0 still saves the attempt. It has the same feature level, so a client cannot ask for a later one. Upgrading the bridges ends this.

**Tests.** `TestARepeatLeavesTheOneSavedWriteAmongManyDoubtfulOnes`, and "a repeat finds the one saved write …" in `write-order.test.ts`.
`TestKnownARepeatBehindManyDoubtsLeavesTheSavedWriteUnderALeaderOfRelease0110` is expected to fail. It models that leader, and does not run it.
