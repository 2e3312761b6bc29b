# With two full disks a shard hands its lead over, and then answers no read

**State:** open

**Found** by a model-run tester of the store, on the real programs.

**Cause.** The heir's first entry reaches no seat that can take it, so its term never commits.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run store-two-full-disks-kill-reads`, which is expected to fail.
