# 4,000 pictures at once close the bridges' own links, where they should be refused

**State:** open

**Found** by a model-run tester of load, on the real programs.

**Cause.** Only the leader refuses. A bridge queues every attempt on its link to the home, which is closed at 64 MiB.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run stress-picture-crowd-stalls-shard`, which is expected to fail.
