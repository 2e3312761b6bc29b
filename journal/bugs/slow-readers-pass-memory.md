# Slow readers took a small bridge past its `--memory`

**State:** fixed

**Found** by model-run testers, after the fixes for [slow readers](stress-slow-readers-burst-memory.md) and [frozen subscribers](stress-frozen-subscribers-burst-memory.md). Bridges with `--memory 256MiB` went up to 18% past it.
The first tester's 600 readers of 4 KB posts last took one to 264 MiB. It could be much worse: 900 readers of 128 KiB posts took one to 321, 340 and 455 MiB in three runs, with all processes on three busy cores.

**Cause.** The pages were counted, but the reads themselves were bounded only for each link. A read takes about 8 KiB for its goroutine's stack, which a heap profile does not show, and about 3 KiB of heap.
At a peak of 318 MiB, a bridge had 12,614 goroutines with 106 MiB of stacks. In another run's heap profiles, pages from the store took 48 to 53 MiB, within their 64.
Stacks and live heap together were over the collector's limit, so it ran about 15 times a second.

**Fix.** A bridge counts the reads of all its links. When it has as many as fit, 1,024 at 256 MiB and 41,984 at 4 GiB, a link that has two already is refused further ones with a hint of a second. The refusal comes before a goroutine starts.

| The fullest bridge of 256 MiB | before | after |
|---|---|---|
| 900 readers for 10 s | 265 MiB on six cores, and 321 to 455 on three | 209 and 216 MiB on three |
| 900 readers for 40 s, one run | 318 MiB | 217 MiB |
| In that run, posts read; reads of 18,000 that failed | 3,934; 16,955 | 4,316; 17,200 |
| 600 readers of 4 KB posts, one run | 264 MiB | 225 MiB |
| 3,600 readers for 10 s, one run | not run | **261 MiB** |

**Cost.** On a bridge that is full of reads, a peer's two long downloads hold up its other reads, which then take turns with them. The clients ask again by themselves, and a read of history fails as overloaded after 12 s.

With [the trim of malloc's heaps](stress-malloc-arenas-pass-memory.md), and [reads that take turns](downloads-starve-subscription.md), 3,600 readers took a bridge to 253 MiB in one run. That leaves next to no room.

**The rest.** The check with 900 readers then held, but 3,600 on three cores took a bridge to 326 and 307 MiB. Profiles at the peaks showed two more causes:

- Pages on their way between bridges were counted nowhere. Each bridge could ask for 64 at once, whatever its budget, and the home copied such a burst three times. The pools then kept those buffers for every small write, 62 MB in all. Loads now follow the budget, and the pools keep nothing over 2 MiB. That gave 238 MiB.
- Each link was assured of two reads, and its cancelled ones did not count while they waited for a starved bridge. They now do, and with twice as many reads as fit, a link gets one read of history at a time. Runs with the latter and with both gave 233 and 240 MiB, so this gained nothing that was measured.

The fewer loads [made another bug far worse](given-up-reads-hold-the-loads.md), so they now apply only while pages are large. Small bridges then lose some speed from far homes: they load 8 such pages at once at 256 MiB, and 64 only from 2 GiB. More than 3,600 readers were not tried.

**Not measured.** No bridge was run under a cgroup's limit, which also counts the kernel's socket buffers. `prlimit --data` at 256 MiB is no stand-in: it counts memory that is only reserved, and a bridge died of it before any peer came.

**Test.** `TestABridgeKeepsNoMoreReadsWaitingThanItsMemoryAllows` fails without the fix. So do `TestTheLargePagesThatAreBeingLoadedKeepToTheBudget`, `TestABurstsBufferIsNotKeptForSmallWrites` and `TestLinksGetFewerReadsAsTheRoomIsSpent`.
`TestSlowReadersKeepABridgeToItsMemoryBudget -slow-readers 3600` repeats the run on the real programs. That takes four minutes. CI runs it with 900 readers, alone, as it did while the bug was open.
