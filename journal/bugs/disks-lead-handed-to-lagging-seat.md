# A leader hands the lead to a seat that is far behind in applying, and the shard stalls

**State:** open

**Found** by a model-run tester of disks, on the real programs.

**Cause.** The heir is judged by its log alone, and a new leader takes no send until it has applied its first entry.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run disks-lead-handed-to-lagging-seat`, which is expected to fail.
