# Going back to 0.5.0 during a refill left a spare with deleted text

**State:** fixed

**Found** by a model-run tester of [the spares](survivor-one-bad-seat-stalls-forced-shard.md), before their release.

**Cause.** They were thought too short-lived to need a new format. So 0.5.0 opened the folder, and knew nothing of them.

**Fix.** The store has format 5, which 0.5.0 refuses. **Cost.** A bridge cannot go back with its data.

**Test.** `TestEveryFormatsSpareStillComesBack` has the fixture, and `migrate_test.go` the refusal of a later format.
