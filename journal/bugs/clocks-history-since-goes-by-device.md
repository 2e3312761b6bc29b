# `history --since 10m` went by the device's clock

**State:** fixed

**Found** by a model-run tester. With a clock an hour ahead it printed nothing, and exited 0.

**Cause.** The command subtracted the age from its own time.

**Fix.** A peer's status has the network's `time`, and both ages count from that.

**Test.** `TestAnAgeCountsFromTheNetworksTime`, seen failing.

**Cost.** One more request to the local peer, which must be of this release.
