# With no fault, a bridge built with cgo grew past its `--memory`

**State:** fixed

**Found** by a model-run tester. With `--memory 256MiB`, eight peers and 48 pictures a second, bridges were over the limit within 70 s, and reached 281 to 303 MiB in a longer run.

**Cause.** glibc has several arenas before any Go code can limit them, and each keeps its own peak of the store's cache.

**Fix.** While a bridge holds over three quarters of its budget, it has malloc give back its free pages once a second. In one run of the tester's script, no bridge was seen over 218 MiB in 300 s.

The tester proposed a C constructor, which would leave one arena. That [had been dropped before](../catch-up.md#speed-on-a-fast-link), because the system is to be written in Go. So had a trim at all times, because it locks each arena in turn.

**Cost.** Near its limit, a bridge's cache waits for those locks, and faults pages in again. That was not timed.

**Test.** `TestWhatACacheHasFreedGoesBackToTheSystemOnceMemoryIsShort` covers the trim. It was written with the fix.
