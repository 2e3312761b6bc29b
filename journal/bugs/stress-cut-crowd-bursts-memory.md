# A partition of 900 peers takes all three bridges to four times their `--memory`

**State:** open

**Found** by a model-run tester of load, on the real programs.

**Cause.** Each link may queue 6 MiB for a silent peer, and nothing bounds the sum.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run stress-cut-crowd-bursts-memory`, which is expected to fail.
