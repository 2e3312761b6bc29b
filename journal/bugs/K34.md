# A catch-up can take far longer than seconds

**State:** open

Load runs showed it. Two days are 130 MB for the median phone, and 1.1 GB in the largest channel, which no change to a bridge brings through a slow link in seconds. Unread counts and the newest messages can be asked for first.
In a crowd a catch-up also waits its turn: 85 to 92 s for 6,000 on one core. The door does that on purpose, to keep those who stayed on time ([strain](../strain.md)).
[The scheduler](../scheduler.md) now gives a crowd all the room that is spare. When 600 of 3,000 peers returned after ten minutes, the last had caught up after 5.3 s, where it took 12.8. The case of 6,000 was not run again.

Test: `TestCrowds/K34` in `test/sim`, which reads "within seconds" as 10 s, and passes since [the door kept its pace](../full-processors.md). It has 360 of 600 peers return to busy bridges. `TestKnownACatchUpOnASlowLinkEndsWithinSeconds` has the link's speed, and is expected to fail.
