# `erase` beside `network recover` left some of the posts served

**State:** fixed

**Found** by a model-run tester, before the release. One to four of 600 stayed, in five runs of five, and both commands succeeded.

**Cause.** The erasure was noted after its walk through the posts. A recovery could save one in between, and nothing looks again at an erasure of the present epoch.

**Fix.** It is noted before the walk too, and the command starts its walk again under a new leader. A seat that stores a recovered post which an erasure covers adds its tombstone. Having every seat scan its records after each erasure was not built, since that costs a pass through the shard.

**Test.** `TestAnErasureBesideARecoveryLeavesNoPost`, seen failing first.
