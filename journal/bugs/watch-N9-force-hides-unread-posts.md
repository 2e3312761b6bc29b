# After a force, a watch counted unread posts as none

**State:** fixed

**Found** by a model-run tester. A user had read five posts, a force lost three, and three new ones came. Her watch gave a count of five again, and no event told of a loss.

**Cause.** A read marker was only a count, and nothing said that the posts behind it were gone. The manual called that a limit, although a head's ID has its epoch.

**Fix.** A watch holds back a head that may not continue from its last one, or from a marker that the program has given it. It asks the home about that place, as a subscription does about a cursor, and sends a `reset` with the last place that has survived. The home counts the posts up to there, at most 50,000 records in one request. Go, TypeScript and HTTP all have this. It comes from [the unreleased work](../unreleased-work.md).

**What failed.**
- Checking each marker only once: another tab or device can hand the lost marker back just after the reset.
- Working the count out in the client: it is too low if there are deletions among both the lost records and the new ones.
- Telling every reset: a subscription runs ahead of a watch, so the user may have read on past the loss. A later marker is now checked first.
- Holding a head back until the newest marker is confirmed: a reader who marked faster than the home answered got no head at all. One head now passes after each confirmed marker.

Two other fixes were weighed. A count that never falls cannot work, since the survivor does not know what it lost. Sending each epoch's last place with every head misses rollbacks.

**Cost.** A new event, a call to give markers, and two added fields of the wire. A first head behind a stored marker, or after a force, takes one more round trip.

**Tests.** `TestAWatchResetsAMarkerThatAForceHasLost`, `TestAResetCountsExactlyBetweenLostAndNewDeletions`, those of `internal/peer/watching`, `trail.test.ts`, "a watch resets a read marker" in `faults.test.ts`, and `checkWatchReset` for HTTP.

An earlier `checkWatchReset` once got a reset to seq 4 where it wanted 0. Its invented marker had the time of the channel's last record. By reading the store's `fork`, that answer is right if the leader changes just after that record. The marker is now older than every record.
