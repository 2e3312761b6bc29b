# A CI that does not fail by chance

**Problem.** CI refused three submissions in a row, each for [one unsteady test](bugs/flaky-tests-that-refused-releases.md). A second run on a developer's machine hid such tests, since Go took passed packages from its cache.

## What `.ci/run` does about it

- It passes `-count=1` to every `go test`, so no result comes from the cache.
- Each Go test program has a network of its own (`.ci/apart`). The TypeScript tests stay in the machine's, since the page asks `navigator.onLine`. Tests that compile Go, and the one that builds Kotlin, passed without a network.
- Every package is in one of five groups, and no two groups share processors. Within a lane they take turns, and each is compiled before it runs.

My first layout only moved the simulations away, and ran the other packages two or three at a time. That put `test/e2e` beside `test/client`, which is mostly a simulation too.
These are the processor seconds under the race detector:

| `test/client` | `test/e2e` | `internal/home/group` | `internal/home/store` | `cmd/shardline-lab` |
| --- | --- | --- | --- | --- |
| over 5,900 | over 1,500 | 1,175 | 786 | 193 |

So those that hold real time to a limit now run one at a time. Twenty-eight slow client tests on virtual time had run in turn, and now run side by side. On crowded cores the package went from 1,010 s to 467, though the crowds differed.

In a run on an otherwise idle machine, a test of `witness.test.ts` then passed its 60 s. It makes 1,120 synced writes in turn, and takes 14 s
alone. Its file's other tests were slow too, beside `tabs.test.ts` on the same eight processors and two lanes of bridges on the same disk. I did not
find out which of the two it was. Those two files now run after all the lanes, with the whole machine. No limit has changed.

The lanes were uneven: one took about 2,100 s, and two ended by 1,040. The client's tests under the race detector now take over the twelve processors of those two, and the
simulations' plain run has moved to the lane that they left. No test that holds real time has fewer processors than before. The client's tests keep their bridges' folders in `/dev/shm`,
so that the e2e tests have no busier a disk for it. Splitting the client's tests would gain little, since one of them keeps one processor busy for ten minutes.

## The soak

It had eight cores for under two hours, nearly always crowded, and later shared with a run of CI. **That was far too little for the aim of ten clean runs of each package.**
A race that shows in 2% of runs would most likely have been missed in every large package.

| whole packages | plain runs | with `-race` | failed |
| --- | --- | --- | --- |
| The 12 that are new since 0.9.0 | 6 each | 5 each | none |
| 63 other small ones, among them `internal/bridge` | 2 each | 1 each | none |
| `internal/home/group`, `internal/home/store` | 1 each | 1 each | none |
| `test/audit` | 1 | 0 | none |
| `cmd/shardline-lab` | 1 | 1 | one test, starved |
| `test/client` | 2 | 1 | the run with `-race` passed the soak's own limit of 30 minutes, with 282 of 290 tests done |
| `test/e2e` | 3 | 1 | one test in each: the move to 128 shards, the ignored SIGINT twice, and the burst to 2,000 channels |
| TypeScript | 2 | | one test, of a watch's reset |
| `test/known/run` | 1 | | all three ran; `slow-readers-pass-memory` held |

The Go tests that were added or changed meanwhile ran once more with `-race`. One failed, on a full disk.
A run of CI on the crowded machine found two more starved tests in `internal/home/group`, two refused bursts and three data races in tests.
[One entry](bugs/flaky-bursts-and-neighbours.md) has every cause.

**What to suspect next.** Any test that makes hundreds of sends at once and wants none refused. Any test that expects an exact list of a watch's heads. And the reads that must take under 2.5 s, which never failed here.

## The soak of the groups `rest` and `timed`, after the fourth refusal

That refusal was [a race in the store's start](bugs/table-outlives-a-start.md). The soak then had eight crowded cores for about an hour, and made 20,385 plain
runs of single tests and 7,676 with `-race`. Heavy tests ran less often than the median. **It would still have missed most races of 2%.**

| package | median runs of a test | with `-race` | runs that failed |
| --- | --- | --- | --- |
| `cmd/shardline-lab` | 10 | 5 | 2 |
| `internal/bridge` | 14 | 5 | 0 |
| `internal/cli` | 11 | 5 | 0 |
| `internal/cli/operate` | 9 | 5 | 1 |
| `internal/gateway` | 17 | 5 | 0 |
| `internal/home/group` | 8 | 5 | 0 |
| `internal/home/store` | 21 | 6 | 0 |
| `internal/link` | 21 | 6 | 0 |
| `mobile` | 7 | 4 | 0 |
| `test/audit` | 6 | 5 | 1 |
| `test/baselines` | 13 | 0 | 0 |
| `test/returns` | 13 | 5 | 0 |

No other package failed. The failure in `operate` was [the test's](bugs/flaky-second-ends-before-a-revocation.md). The lab and the audit had late deliveries under `-race`
while other soaks took their cores, and I changed nothing. Alone on eight cores, the lab's slowest delivery took 0.81 s of its 5.

I also timed the polling waits of five packages under `-race`. One used over a third of its limit: most of a refill took 42 s of 60, so that test now waits on the refill's progress.
The thinnest margin that I saw in reading is in `TestASendIsAnsweredInTimeWhileThePeersLockIsHeld`, whose timers take 12.4 s of the promised 13. It never failed.

After the day's product changes, nothing failed in these runs:

| tests | plain runs | with `-race` |
| --- | --- | --- |
| The two of `test/returns/entry_test.go` | 239 | 29 |
| The six new ones of `mobile` | 12 | 19, of the three in `subscriptionstart_test.go` |
| All of `internal/link` | 20 | |
| All of `internal/gateway`, and of `test/returns` | 12 | |
| All of `mobile` but its two builds | 3 | |

A lesson for the next soak: a few runs of `internal/home/group` with `-race` take all eight cores, and `nice` does nothing between sessions where the kernel groups them.

## Whole runs

Two runs of `.ci/run` in fresh clones followed those soaks, and both passed. The first took 34 minutes, with light work beside it. The second, at 5d8826b0, took 31.

## The soak before 0.11.1

It had eight crowded cores for about an hour and a half, on 0.11.0 and on trees after it. **The large packages are still short of ten clean runs of one tree.**

| whole packages | plain runs | with `-race` | failed |
| --- | --- | --- | --- |
| `test/e2e` | 4 | | none |
| `test/client` | 2 | | one test, for [a bug of the product](bugs/distant-followers-never-vouch.md) |
| `internal/home/group` | 3 | | none |
| `internal/home/store` | 4 | | none |
| `cmd/shardline-lab`, `test/audit` | | 2 each | none |
| `mobile` | 1 | | none |
| TypeScript | 2 | | none |
| The files of the page's edits and unsent posts, and of tabs' turns | 11 more | | none |
| The README's `go test ./...`, on two cores | 1, in under ten minutes with compiling | | none |

A run of CI, and a fifth run of `test/e2e` that was cut short, failed [the deep mesh's test](bugs/flaky-mesh-test.md). All these failures were on virtual time, where keys and jitter still differ from run to run.
Such tests are cheap to repeat, and a log of the figure that they bound shows a long tail well before a failure does.
[One entry](bugs/flaky-stalled-and-crowded-tests.md) has the causes that the earlier soaks had left open.

## The soak before 0.11.2

It had eight crowded cores for one hour, on four trees of that day, and then paused for a run of CI. **No package had ten runs, and nothing ran with `-race`.** Later commits were not soaked.

| whole packages | runs | failed |
| --- | --- | --- |
| `test/e2e`, `test/client`, `test/sim`, `test/sim/seeds`, `cmd/shardline-lab`, `test/audit` | 2 each | none |
| `internal/home/...`, `internal/cli/operate`, `mobile`, the root package | 2 each | none |
| `internal/bridge` | 3 | none |
| The other simulations, the rest of `internal/cli/...`, `internal/peer/...`, `internal/link`, `internal/gateway`, `test/returns` | 1 each | none |
| `page.test.ts` | 3 | none |
| Seven TypeScript files with new tests | 13 | none |

| single tests | runs of each | failed |
| --- | --- | --- |
| The three new e2e tests of a stored stop and of followers' resets | 84 | none |
| Seven of `internal/home/group`, on forces and full disks | 134 | none |
| The two new ones of `mobile`, on a short retention | 77 | none |
| The three new ones of `test/client` | 26 | none |
| The slow readers' test, with 900 readers | 22 | none, at 202 to 222 MiB of 256 |
| The deep mesh's, before [its fixes](bugs/flaky-mesh-test.md) | 80 | 1 for its signatures, and 2 more passed the old limit on roots |
| The deep mesh's, after them | 335 | none |

**The slow readers' test** had left CI with the checks of open bugs, when its bug was closed, and not for being unsteady. It is back, alone on a quarter of the processors.

**Two rename tests of `page.test.ts`** always fail in a network that has only loopback. Chromium's `navigator.onLine` is false there, and the page then refuses a new name, as designed. CI runs them in the machine's network.

**A lesson.** The mesh's count passed its limit in 2 runs of 80, but the event behind it showed in over half. A trace of why each peer left its parent found in minutes what the counts alone had not.
