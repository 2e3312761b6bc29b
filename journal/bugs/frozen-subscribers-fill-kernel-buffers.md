# The kernel's buffers for frozen subscribers lie outside a bridge's `--memory`

**State:** partly fixed

**Found** by a model-run tester, on the real programs. 400 TypeScript subscribers froze while their channel got 65 KB a second. After 24 s, the sockets of each bridge with `--memory 256MiB` held over 200 MiB, beside its own 63 MiB.
That is 1.5 MiB for each subscriber. It was all free again after 33 s. A cgroup counts this memory, but no run had one.

**Cause.** A link's backlog counts only what the kernel has not taken, and the kernel's queue is kept short only during reads and tails.

**Fix.** The kernel takes only 64 KiB ahead on any link whose backlog is counted, so the rest is within the budget. A link that is cut off as too slow is reset, so the kernel frees its share at once.

**Cost.** A frozen subscriber is cut off sooner, and asks again by cursor.

**Still open.** Those 64 KiB, and up to a packet more, are not counted. Charging them to the backlogs would cut off sound phones in a burst of pictures. No run has had a cgroup.

**Tried:** letting the kernel take less ahead. On loopback a frozen link's kernel held 83 KB with the limit at 64 KiB, and 41 KB with it at 16 KiB or 4 KiB. So no setting bounds it, and halving it would move sound phones' pictures into the backlogs. A charge only for links that have been stuck for a second would come after the peak.

**Test.** `TestWhatTheKernelHoldsForFrozenReadersKeepsToTheirRoom` failed first: eight links held 29 MiB, and must now hold under 2. `TestWhatTheKernelTakesAheadCountsAgainstTheRoom` shows what is left, and is expected to fail.
