# Sends are refused at target load

**State:** partly fixed

**Found** in runs on real machines: 6 refusals in the stand-in, and 35 in the million. They were not traced, and those machines were not to be had again.
If they were the budget's, [its second price](stress-steady-load-refused.md) may have ended them.

**Cause,** in the simulator. Calm does not show it, and a returning crowd does, in `crowded-door`:

- With 600 peers nothing is refused, but 26 and 38 sends end unknown on two seeds. Those that were traced were of returners who waited over 10 s at the door ([K34](K34.md)).
- With 160 peers the bridges are themselves over 10 s behind ([K27](K27.md)), so a refusal is the right answer to a wrong state.

**Tried.** Senders [repeat less](K26.md), which did not end it.

The simulator's door does not tell callers that they wait, so its returners never move to the senders' lane as real ones do. I took that for the cause, and modelled it. It was no cure: 22 and 130 ended unknown.
Nearly every returner posts within seconds, so the senders' lane became the whole line, and waits of 3 to 7 s in it were seen. The bridges lack the time for so many joins. That change to the model was not kept.

A lead about one user's many clients was [another bug](senders-many-runs-take-turns.md), and is fixed.

**Fix.** Bridges now schedule their writes and handshakes, so a crowd no longer puts them seconds behind. With 600 peers, near and far, no send of a peer in touch is refused or ends unknown.

**Still open.** With 160 peers, whose bridges take a tenth of a second for a handshake, one seed in 16 had 17 refusals. Six were [for their age](../send-age.md), and the rest for waiting in their senders' lines.
Those sends had really waited, so the remaining fault is the bridges' delay. It has not been run again on real machines.

**Test.** `TestCrowds/K25` in `test/sim`, which must pass, has the case of 600 peers.
With 160 peers in 0.8.3, one of 58 seeds has one send that is not served. `TestKnownShortages/K25` plays it, and is expected to fail.
