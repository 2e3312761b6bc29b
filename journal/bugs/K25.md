# Sends are refused at target load

**State:** open

Runs on real machines showed it: 6 refusals in the stand-in, and 35 in the million. They were not traced, and no fix was tried in this round.

Calm does not show it: the model of surges refused nothing in 45 s of steady traffic for 50,000 peers. A returning crowd does. In the simulator's `crowded-door`, with 160 peers, 36 sends were refused and 40 ended unknown.
With 600 peers, where the scenario counted as holding, 46 ended unknown, and its checks had not looked. Whether the real runs had the same cause is not known.

Test, expected to fail: `TestKnownCrowds/K25` in `test/sim`.
