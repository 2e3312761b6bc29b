# With 2,000 peers that get 6 lone posts a second, a quarter of the sends are refused for good

**State:** open

**Found** by a model-run tester of load, on the real programs.

**Cause.** The budget prices a lone post at 33 KiB, and learns what is usual only in calm.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run stress-steady-load-refused`, which is expected to fail.
