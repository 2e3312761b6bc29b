# The kernel's buffers for frozen subscribers lie outside a bridge's `--memory`

**State:** open

**Found** by a model-run tester, on the real programs. 400 TypeScript subscribers froze while their channel got 65 KB a second. After 24 s, the sockets of each bridge with `--memory 256MiB` held over 200 MiB, beside its own 63 MiB.
That is 1.5 MiB for each subscriber. It was all free again after 33 s. A cgroup counts this memory, but no run had one.

**Cause.** A link's backlog counts only what the kernel has not taken, and the kernel's queue is kept short only during reads and tails.

**No fix was tried.**

**Test.** `TestWhatTheKernelHoldsForFrozenReadersKeepsToTheirRoom` is expected to fail.
