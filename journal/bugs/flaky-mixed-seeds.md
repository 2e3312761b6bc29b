# The simulator's check for leftover traffic failed on seats that were evening out

**State:** fixed

**Found** by a model-run reviewer: `TestScenarios/mixed` failed that check on 4 of seeds 2 to 12, so any change of protocol could fail seed 1.

**Cause.** The check looked at the 9 s that end 20 s after the last post. A seat that came back late in a run is handed members for longer than that, by design, at about 6 frames each.

**Fix.** The check was wrong, and is replaced. The same 9 s keep their limits, less 12 frames for each handover. A run with any handover then goes on until they have ended, which must be within two minutes of the last post, and is judged again with no allowance.

Peers that come back to their meshes after a rest of 30 to 60 s are the same case, with 4 frames for each mesh. They failed `starved-peers` as soon as other fixes had reshuffled its run.

The new bound found a fault in the product. In a shard whose links are all taken, a member without a standby cannot move, and its seat asked it again for ever, ten frames a second.
A seat now asks each member once for each return of the lighter seat. Such a shard still stays uneven: 365, 296 and 239 members in `TestPeersWithoutAStandbyOutliveASilentBridge`, which is the test.

Of seeds 1 to 40 at both round trips, two still fail it, and rightly: with few relays, peers keep asking parents that prune them (2 ms, seed 40; 300 ms, seed 25). That costs a few frames and delays nothing, and is not mended. Twelve of the 80 runs are late, which is [K29](K29.md).

A second reader found the new form slightly looser, by its allowance and its later end, and that the checks made during a run were not reported for the added time. They now are.

**Cost.** More simulated time in those runs.

**Test.** `go test ./test/sim -run TestScenarios/mixed -seeds 12`.
