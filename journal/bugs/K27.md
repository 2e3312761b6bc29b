# A crowd that returns at once makes deliveries late

**State:** open

Runs on real machines showed it. When a fifth of the peers return, deliveries take 15 s with 125,000 peers and 23 s with a million, and 9.4 s between peers that stayed ([the million](../million.md)).

The crowd's dials and catch-ups use the packets and processor time that deliveries need. The door paces them, but its least paces are absolute, so a small network gets little from it.
[Strain](../strain.md) has what was tried, and what each step gained. Nothing more was tried in this round.

Test, expected to fail: `TestKnownLateness/K27` in `test/sim`, which is `crowded-door` with 160 peers.
