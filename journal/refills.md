# Refills that survive damage and leave room for live traffic

## The problem

Thirty days are 22 to 67 GB a shard, so a refill lasts long enough to meet everything. Three faults showed in tests of 0.1.0:

| fault | 0.1.0 | now |
| --- | --- | --- |
| One flipped bit in the leader's old tables | It set its whole database aside, and the shard saved nothing | One table is fetched from the third seat, in 0.3 s |
| A change of leader at three quarters of 96 MB | 169 MB were sent | Under 120 MB, which is the test's limit |
| A link of 30 Mbit/s with one deep queue | Live traffic would have waited 6.6 s | 0.14 s |

## Mending

| option | why not |
| --- | --- |
| Stop the seat, cut the range out and refill it | A restart needs both other seats, so with one down it would stall the shard. |
| Cut out only the damaged block | A table that hides part of its file may still read the next block. |
| Fetch while applies go on, and replay what they wrote | A second log to keep right, for an event that is rare. |
| Hold the seat's applies, and replace the table's range in one step | Chosen. The seat hands the lead over first, as it does for a slow disk. |

It works because records and send keys have the same keys on every seat, and tables are cut so that each has one kind of one shard. The other
kinds are small, and damage there still costs the database.

## Pacing

A fixed rate would need a setting, and be wrong for most links. The sender instead keeps a window, which halves while the receiver's answers are 50 ms later
than their best. That covers the receiver's disk too. On a narrow link it also [rests](bugs/stress-refill-on-narrow-links-late.md). In a model of four links, the refill took over 80% of what live traffic left.

## Timings

`BenchmarkRefill` runs three seats in one process, beside 3,000 saves a second. Other work kept the machine's load between 100 and 800 on 32 cores, so these are upper bounds.

| build | size | refill | acks at p50, p99, most |
| --- | --- | --- | --- |
| This | 10.5 GB | 250 s | 24, 761, 1,102 ms |
| This | 2.3 GB | 28 s | 6, 33, 65 ms |
| 0.1.0 | 1,000,000 messages | 34 s | 38, 321, 524 ms |
| This, on four shared cores | 0.6 GB | 20 s | 36, 207, 326 ms |
| 0.1.0, the same | 0.6 GB | 14 s | 29, 103, 128 ms |

The noise is larger than any difference, so what pacing costs on a quick link is not known. In the 2.3 GB run, 15 attempts were not saved. The first run counted its failed
attempts together with those of the flood that filled the shard, so it has no such figure.
