# A gate for floods over many shards

**Problem.** Each shard bounds its own queue, and a sender bounds what follows its first flight to each home. With 128 shards on three bridges, nearly every send is a first flight, and [an overload ended many unknown](bugs/stress-many-shards-overload-unknown.md).

**Decision.** A bridge counts the work that it has open at each other bridge. In a flood it refuses the sends of busy links at once, while more is open than is answered in 0.6 s.

- A flood is one and a half times the best rate of answers in the last 5 s, or a queue of over a second that stands while answers flow. So the usual load waits out a stalled disk.
- A link is busy beyond one small send in 2 s and a burst of four. Other links never meet the gate, so people's posts are as before, also in a fault. It also takes sixteen busy links.

A second change is at the leader. It never refused an attempt in doubt for waiting, although a hedge is in doubt only because its first attempt is queued too. Now only a lost attempt's repeat is spared.

## Results

The lab's `saving` trace had 900 peers and 128 shards, on three bridges with one core each and data in memory. For 10 s it offered 9,000 posts a second, a third of them of 30 KB, with no retries. Each row is one run of the same trace.

| build | saved | unknown | slowest ack |
| --- | --- | --- | --- |
| Before, in two runs | 47,021; 54,632 | 6,545; 4,763 | 19.2 s; 17.7 s |
| A gate on the processors' queue ([the patch](send-gate-rounds.patch)) | 32,387 | 3,033 | 18.5 s |
| Hedges are refused | 52,395 | 3,914 | 15.3 s |
| That, and the gate, with its larger bound for 1 s where it is now 3 | 28,768 | 287 | 14.6 s |

The runs without the gate went on saving their backlog long after the flood, which is part of their larger counts.
With two shards and 50,000 posts of 1 KB a second, nothing was unknown in any build. The slowest ack took 3.0 s before, 5.04 s with the first gate, and 3.2 s with this one, which saved 8% less.

The final build ran once on a second seed, while other tests filled the machine. It saved 19,986, ended 2,826 unknown, and took 23.9 s. Without either change, the same trace saved 49,572, ended 7,772 unknown, and took 18.2 s.
It refused nothing at 3,000 posts a second over 32 shards. In `overload-30` with 3,000 peers nothing was unknown, and the slowest delivery took 5.3 s, with 489 late. That had no control.

## What failed

The first guess was that sends waited for a processor, so the first gate let work through once in each round of Go's scheduler. A log showed sends 5 s old while a yield took under a millisecond.
They wait in stages that have one goroutine each, and in the logs, which no run queue shows.

Runs with peers and bridges on the same two cores misled me for a while. The peers were starved, and sent their posts seconds late.

## What is left

The target of no late or unknown send is missed. In the table's last run, three links between bridges were ended as silent and 163 peers left a living bridge, and the attempts on those cannot be refused. Why a bridge fell silent for 2 s was not traced.

**Cost.** A load that starts from nothing, with over 512 small sends open at one bridge from sixteen busy links, is refused in part until the rate of its answers is known.
