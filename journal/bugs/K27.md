# A crowd that returns at once makes deliveries late

**State:** partly fixed

Runs on real machines showed it. When a fifth of the peers return, deliveries take 15 s with 125,000 peers and 23 s with a million, and 9.4 s between peers that stayed ([the million](../million.md)).

The crowd's dials and catch-ups use the packets and processor time that deliveries need. The door paced them, but at fixed rates, which were too high for a small machine.

**Fix.** [The scheduler](../scheduler.md) lets callers in as fast as the machine really can. The rig's storm fell from 48 s to between 2.9 and 4.2 s, short of packets or of processor time.

**What is left.** With phones, one seed of three took 5.3 s. Nothing has been run again on real machines.

**Test.** `TestACrowdDelaysNobodyOnSmallBridges` in `test/sim`, which is `crowded-door` with 160 peers.
Over 300 ms round trips, one of 28 seeds of that takes 5.5 s. `TestKnownShortages/K27` plays it, and is expected to fail. One machine cannot show the large networks.
