# A catch-up can take far longer than seconds

**State:** open

Load runs showed it. Two days are 130 MB for the median phone, and 1.1 GB in the largest channel, which no change to a bridge brings through a slow link in seconds. Unread counts and the newest messages can be asked for first.
In a crowd a catch-up also waits its turn: 85 to 92 s for 6,000 on one core. The door does that on purpose, to keep those who stayed on time ([strain](../strain.md)). No fix was tried in this round.

Test, expected to fail: `TestKnownCrowds/K34` in `test/sim`, which reads "within seconds" as 10 s. When 360 of 600 peers return to busy bridges, the last has caught up after 20.9 s. The link's speed has no test.
