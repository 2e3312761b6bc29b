# Sends are refused at target load

**State:** open

**Found** in runs on real machines: 6 refusals in the stand-in, and 35 in the million. They were not traced, and those machines were not to be had again.
If they were the budget's, [its second price](stress-steady-load-refused.md) may have ended them.

**Cause,** in the simulator. Calm does not show it, and a returning crowd does, in `crowded-door`:

- With 600 peers, on four seeds, every send that the test counts was a returner's that took 13 to 18 s to be live again ([K34](K34.md)). A send ends unknown after 12 s, and those behind it with it.
- With 160 peers the bridges are themselves over 10 s behind ([K27](K27.md)), so a refusal is the right answer to a wrong state.

**Tried.** Senders [repeat less](K26.md). Over four seeds with 160 peers, unknown sends fell from 163 to 86, refused ones rose from 71 to 123, and the slowest delivery fell from 23 s to 16.
With 600 peers there was no gain: 170 unknown before, and 201 after.

**Test,** expected to fail: `TestKnownCrowds/K25` in `test/sim`.
