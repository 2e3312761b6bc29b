# A partition of 900 peers takes all three bridges to four times their `--memory`

**State:** fixed

**Found** by a model-run tester of load, on the real programs.

**Cause.** Each link could hold 6 MiB for a peer that did not read, and nothing bounded the sum.

**Fix.** Peers' links share a quarter of `--memory`. When that is spent the fullest are closed, and their peers catch up by cursor. A smaller part would close sound links at every picture in a large channel.

**Cost.** A cut-off peer of a busy channel can lose its link before the 35 s. A relay's links to its children have no shared bound.

**Test.** `TestReadersThatStopAreCutOffWhenTheirBacklogsFillTheSharedRoom`. The find's bridges peak at 370 MiB of 512, where they took 2,300.

**Under a limit.** It has not run under a cgroup. Built without cgo, the bridges peak at 431 MiB, and their sockets held up to 35 MiB more in samples 5 s apart, which a cgroup also counts. Under `prlimit --data` of 512 MiB, two of those three ran out of memory at the cut, and the build with cgo never answered. That limit counts what is mapped, also where it is not resident, so it shows nothing of a cgroup's. But it cannot be set to `--memory`.
