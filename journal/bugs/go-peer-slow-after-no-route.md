# A Go peer was slow to return after its dials had failed at once

**State:** fixed

**Found** by a model-run tester. After a change of address during which there was no route, 16 of 24 returns took 8 to 9 s, where 3 are promised. 0.9.0 did the same.

**Cause.** Dials that fail at once spent the peer's budget, though they cost no bridge anything.

**Fix.** They are refunded (`uplink/search.go`). All 24 returns then took 0.4 to 1.9 s. Its test, in `uplink/offline_test.go`, failed first.
