# The lab: checking every delivery from small records

## The problem
The stand-in makes 350,000 deliveries a second on up to 1,000 machines, and a machine's record must stay under 50 KB
for 50 peers. A list of deliveries does not fit: 50 peers get 21,000 a minute. The lab's own work also lands in the CPU
figure that it reports, and a wrapped socket loses the product's fast path.

## What a subscriber keeps
| option | size for 50 peers, 60 s | why not |
| --- | --- | --- |
| Every delivery | 21,000 entries (estimate) | Too large, and grows with the run. |
| Each machine's distinct (channel, seq) with its post | about 6,000 entries (estimate) | Still grows with the run. |
| **Spans of seqs with an additive digest** | one entry for each peer and channel | Chosen. |

The digest is a sum of hash(seq, mark), where the mark covers the ID, user and send key, and the key holds the payload's
CRC. Senders record the mark of each acknowledgment, so the checker gets any span's digest from prefix sums. A seeded test
compares span arithmetic with counting single arrivals. What still grows is a machine's own posts: four records of 50
peers and about 830 posts each came to 26 to 28 KB. The busiest 50 peers of a 300 s stand-in make 453 posts.

A backlog has one sender for each channel, so message *n* must get seq *n* and needs no entry. Many senders in a channel
might load faster, but would need 200,000 entries.

## Timing
The start of the clock travels in the send key, so a peer process needs no other peer's script. That is wrong in two
cases: a post in flight when its sender is cut off, and one refused after an unknown outcome, whose key cannot change.
So a subscriber never judges: it lists deliveries that seem to take over 5 s, and the checker times them by the sender's
record. A delivery costs the lab a CRC, a hash and an append; histograms are built after the run.

A refused post is repeated under a new key. Under the same key the home would answer the repeat with the first copy, and
a post that was refused but saved would look like a success.

## Faults
Partitions, delay and caps are applied by the dialling end in both directions. Gating reads at both ends was the other
option, but the accepting end would have to work out who called, and bridges would lose their bare sockets.
A pause is always a real SIGSTOP: peers are packed together only if the trace freezes them together.

## Ending a run on many machines
A machine cannot tell from the trace when the others' retries are over, or when its bridge may stop. A fixed wait is too
long for a calm run and too short for a storm. Watching a bridge's member count fails, because an empty bridge can still
be the home of a channel that others are fetching. So machines post "settled" and "finished" in the network under test,
and go on alone if the others stay silent.

## A post that falls due behind a refused one

| option | what decided it |
| --- | --- |
| Hold it, and count it as refused if the post ahead has been | Built first. While the lane was still collecting answers the post ahead had no refusal yet, so the clock ran through every hint ahead. That is the likely cause of acks of 58 and 177 s. It also counted refusals that nobody made. |
| Restart the clock of every held post (a9fa14b) | Looser, as the audit found. Taken back. |
| Hand it over at once, with `Behind` | Chosen. Only the product's refusal moves a clock, and any other answer fails the run. |

A post behind one that ended unknown still waits in the lab, with its clock running.

## Wrong guesses
- One loopback address for each node, all on one port that the kernel picked. Of about 15 runs, 3 failed to bind:
  nodes dial from their own addresses, so an earlier run's closed connection can hold any ephemeral port there. The port
  now comes from below that range.
- Repeating 64 refused posts at each hint. In a flood of 4,000 posts/s on one channel that made 799,103 refusals for
  32,000 posts and a p99 of 1,147 ms. Starting again from 2 gave 107,218 and 76 ms.
- Resident size alone. A peer shows 29 MB, of which about 3 MB is its own and the rest the lab's binary. Both are reported.
- Fault windows ran up to the next fault's second, and so took in its stall.

## A review of the checker

Each of these was planted in a record or an actor, passed, and is now a test.

| What passed | Now |
| --- | --- |
| A peer that came back, had missed nothing, and then heard nothing for a minute. Its absence lasted until its first delivery, and `catch_up_ms` did not count that wait. | The first delivery ends an absence after 3 s and three round trips at most. |
| A post sent during a catch-up, however long after it it came | It is due 5 s after the catch-up. |
| A stream that replayed messages from before its cursor | They are duplicates. |
| A post that was saved, whose sender was then refused or cut off, however late it came | The clock stops moving 1.5 s after the ID's time. |
| After one refusal, every unknown outcome moved the clock too | Only a refusal does. |
| A run without its audit, or with one from before the last post | `missing_records` |
| A screenful that hung, or was too long | `unanswered`, `bad_history` |

An attempt had 15 s, where the promise is 13. A limit on a catch-up was left out: the brief says only "within seconds", and on a
capped link the time is the link's.

## Counting packets

**Problem.** Machines run out of packets before processor time, and a run did not say how many it spent.

| Way to count | Why not, or why |
| --- | --- |
| Counters in the product's links | They miss ACKs, and a change to the product could move its own measure. |
| The machine's totals in `/proc/net/snmp` | They hold other runs and the tunnels' own segments, and cannot tell bridges' links from peers'. |
| Each process reads its own sockets | It wakes a sleeping peer, which costs as much as its whole second. |
| **The lab reads copies of its children's descriptors every 10 s** | Taken. It misses a socket's last seconds, and counts segments with data in place of writes. |

Before rounds it gave 7.9 writes and 15.5 segments a peer-second, where the instrumented prototype had 8 and 16.

## Hundreds of machines

- A command takes up to half a minute to reach them all, so a cold start was spread out by chance, and a fixed start time had to be
  guessed with slack that all machines paid for. They now meet in a channel of the network itself, and take the time of its last
  message. A server for meetings would have been a second mechanism, since the end already worked this way.
- A record of one of the million's 368 hosts of peers, made up with a slow tail in every second: 186 KB with equal streams shared,
  158 KB with tables stored by column and dense histograms, and 145 KB without the name of a peer that is like all others. Zstandard gained 2%, and
  was left out. A third of what remains is digests.
- Every machine woke for each of the trace's 260,000 lines of churn. It now keeps only the lines that are faults.

## One victim for a fault aimed at a leader

A three-host run once saved nothing for six minutes. Each host had looked up the leader for itself, some 5 s after the founding, which is when the
lead goes back to the first seat. They disagreed and killed two bridges, and the trace starts its victim again on an *empty* disk. Two empty seats wait for
an operator, by design. It was first taken for a stall with both disks kept.

| Two of three bridges killed 0 to 3 s into a new shard's run, 0 to 400 ms apart, down for 10 ms to 7 s | Runs | Outcome |
| --- | --- | --- |
| Disks kept | 154 | Every post saved and nothing lost |
| Disks empty | 3 | All wait for an operator, and say so |

Machine 0 now decides once, and the others ask it. Meeting in a channel was no option, as the network under test is what fails. A stalled run notes what
its bridges are waiting for, which would have named the cause at once. The backlog and a peer process's steps had no time limit, and now have one.
