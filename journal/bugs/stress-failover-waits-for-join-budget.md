# A failover is charged to its user's join limit, so a large fleet is 12 s late after one fault

**State:** open

**Found** by a model-run tester of load, on the real programs.

**Cause.** Channels that are joined again count as new, and a join that waits blocks its link.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run stress-failover-waits-for-join-budget`, which is expected to fail.
