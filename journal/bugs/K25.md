# Sends are refused at target load

**State:** open

**Found** in runs on real machines: 6 refusals in the stand-in, and 35 in the million. They were not traced, and those machines were not to be had again.
If they were the budget's, [its second price](stress-steady-load-refused.md) may have ended them.

**Cause,** in the simulator. Calm does not show it, and a returning crowd does, in `crowded-door`:

- With 600 peers nothing is refused, but 26 and 38 sends end unknown on two seeds. Those that were traced were of returners who waited over 10 s at the door ([K34](K34.md)).
- With 160 peers the bridges are themselves over 10 s behind ([K27](K27.md)), so a refusal is the right answer to a wrong state.

**Tried.** Senders [repeat less](K26.md), which did not end it.

The simulator's door does not tell callers that they wait, so its returners never move to the senders' lane as real ones do. I took that for the cause, and modelled it. It was no cure: 22 and 130 ended unknown.
Nearly every returner posts within seconds, so the senders' lane became the whole line, and waits of 3 to 7 s in it were seen. The bridges lack the time for so many joins. That change to the model was not kept.

A lead about one user's many clients was [another bug](senders-many-runs-take-turns.md), and is fixed.

**Test,** expected to fail: `TestKnownCrowds/K25` in `test/sim`.
