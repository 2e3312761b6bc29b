# Polled links, and half of Centrifuge's time

## The problem

A delivery to a phone took 0.92 of Centrifuge's time, and the target was 0.5. At 8,000 phones that is about 315 ms of a bridge's second, where it took 610.
The plan was a worker for each core, which owns and polls its links, and copies from their cursors to the heads.

The first profile, on full cores, put the kernel's writes at 29%, the code around them at 15%, reading pings at 10%, and the collector and the roster at 8 and 9%. The lock was not among the costs.
A second, on idle cores as the comparison runs, showed two larger parts that the plan had not named: [saving](gathered-posts.md), and waking threads up.

## What was built

- **One poller for the process.** A silent link's socket leaves Go's own poller, and has no goroutine. A read or a write that must wait does so through the same poller, so the code above it is the same on every system. Elsewhere than on Linux, the link keeps its goroutine.
- **Sleepers.** From 4,000 links, those that have been silent for 2 s are in a set that nothing watches. The bridge's timer looks at it every 25 ms, when it has woken the process anyway, and serves them one after another. One that has to wait holds the rest up until the next look, and no longer.
- **Shared beats.** A section's members get the same beat, which is encoded once, as runs already were.
- **Fetching ahead.** The loops of a round ask for the next members' and links' memory.
- **Fewer helpers.** A goroutine writes to 512 links in place of 64, and a write that has a heartbeat does not look its path up.
- [Own records](own-records.md), and [less room for the collector](link-memory.md).

## What was not

| option | why not |
| --- | --- |
| A poller for each core | 16,000 links send about 1,600 frames a second. Split eight ways, hardly any would share a wake-up. |
| Workers that own the subscriptions, and walk each link's cursors | A round is still decided under the lock, by [sections](phone-workers.md) side by side, and written without it. Deciding and queueing are 9% of the time, so the most to gain was about half of that. |
| Sleepers with a timer of their own, of 10 ms | Built first. Go wakes about three threads for a timer, so at this rate it seemed to save nothing. It was only profiled, on a busy machine. |
| Fewer threads while the bridge is calm | It would help only on large hosts that are nearly idle, and Centrifuge as much. |

## Results

**Every target is missed.** These ran in turn on one machine with 32 cores. "After" is d7cad2aa, except in the first row, which lacks "fewer helpers". In that row Centrifuge ran while the bridges' phones were joining. Shardline's figures count all three bridges.

| | before | after | Centrifuge | target |
| --- | --- | --- | --- | --- |
| µs a delivery at 8,000 phones, on one seed | 11.4, 10.8, 11.0 | 8.0, 7.1, 7.8 | 11.6, 11.2, 11.4 | 0.5 of it |
| The `phones` row at the end, on three seeds | | 7.9, 7.2, 9.9 † | 12.0, 15.4 †, 12.1 | |
| The same with default settings | | 8.1, 7.3, 14.3 † | | |
| KB a link | 36.7, 36.2, 35.5 | 19.3, 18.8, 19.6 | 38.8, 36.7, 37.9 | 15 |
| Phones on eight cores, over those on one (`BenchmarkCores`) | | 6.0, 6.5, 6.1 | | 7 |
| µs a return (`BenchmarkReturn/phone-both`) | 792, 864, 882 | 852, 978, 942 | | 714 |

The row printed a ratio of 0.65. The machine's host withheld much processor time during it, probably in the runs with †. The returns' "after" includes the day's other work.
`BenchmarkCores` has real sockets and TLS, but no saving, pings or scheduler. One core wrote to 31,000 to 36,000 phones there, and eight to 185,000 to 228,000.

### What each change gains

These are rough. They ran in turn on six cores of a busy machine, with 5,300 phones a bridge, and each lacks one change.

| without | µs a delivery | KB a link |
| --- | --- | --- |
| Nothing | 9.1, 8.4 | 20.5, 21.6 |
| Own records | 10.0, 10.1 | 30.2, 29.9 |
| The collector's fitted room | 8.6, 9.2 | 22.8, 22.9 |

With 2,700 phones a bridge and the same posts, gathering alone took one run from 20.6 to 14.9 µs.
The poller, the sleepers, shared beats and fetching ahead **have no figure by themselves:** the machine's load moved by more than they did.

### 16,000 phones a server

These ran in turn on one machine with 32 cores, on one seed and with equal batching. Every promise held. The limit on open files left few phones a standby.

| | f6a21218 | Centrifuge beside it | 4d89cd4b | Centrifuge beside it |
| --- | --- | --- | --- | --- |
| µs a delivery | 8.7, 9.3, 9.9 | 11.0, 10.5, 12.5 | 6.3, 7.6, 7.0 | 10.5, 11.1, 12.0 |
| KB a link | 42.0, 41.5, 42.1 | 35.2, 36.1, 36.5 | 21.3, 21.0, 21.0 | 37.1, 37.8, 36.4 |

The ratios are 0.60, 0.68 and 0.59, where they were 0.80, 0.88 and 0.80.

## The profile beside the floor

This is one profile of three bridges with 5,300 phones each, on a busy machine, before the last of those changes.

| part | % | floor |
| --- | --- | --- |
| The kernel's writes, which on loopback include the receiver's side | 24 | The same |
| AES | 4 | The same |
| Saving, and reading other bridges | 19 | About a third of it, which is the posts' own |
| Go's scheduler | 14 | Near 0 |
| Framing, flushing and queueing | 12 | About 2 |
| The collector | 8 | Near 0 |
| The roster | 7 | About 2 |
| Reading phones | 5 | About 3 |
| Stacks, signatures and the rest | 7 | About 2 |

`BenchmarkCores` runs the write path alone, on one busy core. It takes 4.4 to 5.1 µs a delivery, which is about 0.4 of Centrifuge's time and close to a bare server's 3.5 to 4.4.
So the target leaves about 1.2 µs for saving, pings, standbys, the collector and all wake-ups, and those take about 3.
What is left to try is fewer bytes (a delivery has 1,250 against Centrifuge's 1,035, because of seals and records), and a saving path with fewer goroutines.

## Wrong guesses

- **The link side alone would do.** Saving was the largest part, once the cores were idle.
- **Fewer helpers would save a tenth.** Three alternating runs gave 8.7, 7.5 and 7.0 µs against 9.1, 7.5 and 7.3, which is within the noise.
- **Returns would gain too.** They lost: the second derivation of the keys and the move to the poller cost about 40 µs. `crypto/tls`'s handshake is 41% of a return, and the collector 13%. Nothing else is large, and nothing was tried.
