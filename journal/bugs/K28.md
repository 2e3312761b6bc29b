# Peers on a host that is short of packets or processor time fall far behind

**State:** open

Runs on real machines showed it: such peers were 20 to 56 s behind, and stayed there. A late peer gets each message twice, from a repair and from its parent, and dials others, which adds to its load.
[Resting](../mesh-cost.md) lessened that. Nothing refuses posts for the sake of one slow host, and a host with less than the traffic needs cannot be on time. Nothing more was tried in this round.

Test, expected to fail: `TestKnownLateness/K28` in `test/sim`. It is `starved-peers` with the starved machine's own peers timed too. At 60% of what they need, three seeds gave 7.3 to 15.4 s.
It shows the lateness, and not that they stay behind.
