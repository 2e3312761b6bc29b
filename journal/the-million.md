# The million

Each question was written before its machines were started. [An eighth](an-eighth.md) came before.

## The climb

1. **Does `commonhall` at an eighth qualify if its 256 cores are divided otherwise?** Its 24 three-core bridges were 67% busy in calm, mostly with packets, and each host has a ceiling of those. So this is 48 two-core bridges, each with one seat, and 40 four-core hosts of peers in place of 46.
   A smaller network cannot answer it, since a bridge's feeds grow with the number of shards.
2. **At a thirty-second, in three regions, does either load lose anything when a zone is really cut off, and then really loses power?** One machine cannot drop the unsynced writes of some hosts only. The plain loads are played on the same 18 machines, which also tries the lab's new records before the whole depends on them.
3. **Does the brief's stand-in hold, with a process for each of 50,000 peers in 16 shards?** One machine has room for 32,768 processes and threads.

## The whole

4. **Do 128 shards and all their 192 bridges keep the 5 s together under `million`, and where does the time go?** Its eighth qualified. With 128 homes a bridge follows eight times as many feeds, and there are 560 chances of a starved host. Nothing smaller shows either.
   The pool refused the 560 machines that were planned, since it now gives at most 500. So the peers get 294 five-core hosts in place of 368 four-core ones: the same cores, but a quarter more peers and packets for each host.

## What the climb showed

No run lost, repeated or misordered a message, and no host was swapped. Times are the slowest, in seconds. Each row is one run.

| size; load; commit; seed | most stolen: bridge; peers | the faults | a fifth is back | four in five are back | late | refused |
| --- | --- | --- | --- | --- | --- | --- |
| An eighth on 48 two-core bridges; `commonhall`; 51d3a690; 1004 | 29; 29% | zone frozen 43.2 | 29.6 | 48.9 | 1,225,879 beside 157 million | 21 |
| A thirty-second; `million-outages`; 51d3a690; 1005 | 11; 53% | zone cut off 3.6; without power 4.98 | | | **0** of 35 million | 0 |
| The same; `commonhall-outages` | 6; 21% | zone cut off 3.6; without power 4.5 | | | **0** of 35 million | 0 |
| A thirty-second; `million`; e28c2637; 1006 | 7; 20% | killed 1.3; frozen 1.7 | 3.0 | | **0** of 29 million | 0 |
| The same; `commonhall` | 14; 42% | zone frozen 5.2; after it 37.2 | 10.5 | 20.3 | 81,865 beside 40 million | 4 |
| The stand-in; 046b3b92; 1007 | 23; 59% | killed 2.3; frozen 2.9; a fifth cut off 5.4 | 3.7 | | 1,639 of 21 million | 5 |

1. **No: smaller hosts made it worse.** The bridges' hosts were 75% busy in calm, where 24 larger ones had been 67%, and the hosts of peers 71%. A bridge used 0.55 of its host's 1.5 busy cores. Most of the rest is the test machines' tunnel. So `commonhall` does not qualify, and was not played at full size.
2. **Nothing is lost, and none was late.** The cut and the power loss were made from outside, at the trace's times, and the power loss dropped unsynced writes. `commonhall` is late at this size in its crowds, and on one starved host, which had 62,676 of the late deliveries.
3. **Not quite.** 1,589 of the late deliveries were to one host with 59% stolen, the slowest after 8.4 s. The other 50 took up to 5.2 s.

## What the whole showed

**A million peers lost nothing, and did not keep the 5 s.** That is one run of 8526e550 with seed 1010, in one room. All 390,012 posts were saved, 16 of them after a refusal.
Of 915,492,292 deliveries, **1,952,997 were late (0.21%), the slowest after 21.8 s.** The last run at this size, of 0.3.0, had 0.5% late, by up to 28 s.
The median host had 5 to 6% of its time stolen. The worst bridge had 60%, and the worst host of peers 53%.

### Where the time goes

A host has finished a start or a return when its last peer has caught up. In the other phases its figure is its slowest delivery. Finishes are those of the 294 hosts of peers.
Shares of the cores are measured each second, up to the 90% point. "Sending" is the kernel and the tunnel's programs. [The lab's own tables](the-million-tables.md) have the rest.

| phase | took, s | the limit, s | half; 90%; last | the tail, s | one request: typical; slowest 1% | bridges' hosts: computing; sending; disk; stolen; idle, % | peers' hosts, the same | what requests waited for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 54.8 | 2.1 | 23.7; 24.0; 54.8 | 30.8 | a start: 10.0; 22.5 s | 25; 37; 0; 12; 25 | 21; 28; 3; 8; 39 | Retrying 5.6 s, at the door 2.8, subscribing 0.9, connecting 0.7 | **A slower machine:** 47% stolen |
| Calm | 21.8 | 0.8 | 18.8; 18.9; 21.8 | 3.0 | a delivery: 0.52; 1.05 s. An ack: 41; 254 ms | 9; 29; 2; 6; 52 | 14; 32; 0; 9; 43 | The bridge's round 482 ms, relays 37, reaching the home 13 | **A slower machine,** and all others **waited for it:** its peers' posts |
| A bridge is killed | 3.05 | 1.0 | 1.78; 2.18; 3.05 | 0.87 | a delivery: 0.52; 1.31 s | 9; 29; 2; 7; 52 | 14; 32; 0; 9; 44 | The round 472 ms | Of the last 29 hosts, 14 were slower machines, 8 were hit by the fault, and 13 waited for others |
| A bridge is frozen | 3.03 | 1.8 | 1.95; 2.25; 3.03 | 0.79 | a delivery: 0.59; 1.05 s | 9; 28; 1; 8; 52 | 14; 31; 0; 9; 45 | The round 501 ms | **The fault** for 23 of the last 29; 12 were slower machines |
| 200,000 return | 12.9 | 1.5 | 11.4; 11.7; 12.9 | 1.3 | a return: 5.1; 10.2 s. A delivery: 0.66; 5.2 s. An ack: 0.1; 4.3 s | 22; 42; 1; 11; 23 | 25; 37; 0; 7; 30 | At the door 1.9 s, opening 1.0, subscribing 0.9, retrying 0.6, fetching 0.4 | **Waiting for others:** every host had peers at the slowest bridges. 10 of the last 29 were also slower machines |

**How the limits are counted.** They are arithmetic.

- A packet costs about 65 µs on each host that it passes. That is the calm's sending time over its packets, and both kinds of host give the same figure.
- A join needs about 12 packets, half of a 470 µs handshake and one check of a grant: 1.1 ms at the bridge. A million of those on 576 cores, less the tenth that is stolen, take 2.1 s.
- A return needs five more packets, so 1.4 ms. 200,000 take 0.9 s of the 300 cores that the calm leaves idle. Each bridge then sends 127 MB, which is 0.55 s at 235 MB/s.
- Seven million deliveries a second, each in a packet of its own with its acknowledgment, would take 1,800 cores. So messages must share packets, and the limit of the slowest is a round of 0.8 s. A new leader adds 0.2 s after a kill, and about 1 s after a freeze, which must first be noticed.

### What that says

- **Failover scales.** A kill or a freeze among 192 bridges cost 3.0 s at worst, and none was late. That misses the aims of 1.5 and 2 s. In the 25 s without any fault that followed, the slowest delivery also took 3.2 s, so slow hosts set that figure.
- **About 295,000 late deliveries come from one host of peers.** The hypervisor took 57% of it at 36 s. Its traffic then doubled with resent segments and repairs, and it stayed behind until 58 s. Its own readers had about 260,000 of them. The rest are its peers' posts, which were late everywhere.
- **About 1.66 million come from the crowd,** mostly as the returning peers' queued posts. The same load for each bridge returns in 3.0 s at a thirty-second and 6.3 s at an eighth, so something grows with the network. The machines were busy, so each must be given less to do: [what grows with size](what-grows-with-size.md).
- **The tunnel is over half of all work.** These machines spend twice to three times as much on packets as on Shardline's own computing. Real network cards would be cheaper, but that was not measured.

The run cost 450 core-hours, nearly half of them to start the machines. That left too little for a second.

## After the changes

5. **Do [the changes to a return](what-grows-with-size.md) gain anything on real hosts, and do [those to the phones' packets](packets-of-a-crowd.md) let `commonhall` qualify?** Lines at a door last over 3 s only on full hosts, which an eighth has and a thirty-second does not. The old and new builds play `million` in turn on one set of 70 machines.

All five runs were on one set of machines, from which much was stolen. No host was swapped, and nothing was lost, repeated or misordered. "Old" is 8526e550, and "new" is fa819f9f. Times are in seconds.

| `million`; seed | most stolen: bridge; peers | calm | killed | frozen | a fifth returns | its typical return; half, 90% and all of the hosts are back | late, of 113 million |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Old; 1011 | 47; 43% | 2.6 | 2.1 | 3.8 | 5.4 | 2.9; 5.5, 6.4, 7.5 | 11 |
| New; 1011 | 53; 59% | 3.0 | 2.2 | 2.9 | 6.2 | 2.5; 5.7, 6.4, 13.7 | 909 |
| Old; 1012 | 66; 49% | 5.9 | 4.2 | 3.4 | 9.1 | 2.9; 6.8, 7.4, 11.3 | 4,447 |
| New; 1012 | 67; 50% | 5.5 | 4.3 | 4.0 | 6.2 | 2.8; 6.0, 6.4, 12.7 | 462 |

**These two pairs show no clear gain.** The typical return was 7 and 14% sooner, but the slowest was later in both. In the last three runs the last host was one of peers that was 96% busy or more, with 36 to 44% stolen. The changes stay, on the simulator's and the benchmark's evidence.
The cluster tool lost touch with one bridge's host during the first pair. That bridge ran on, and its records are whole.

**`commonhall` does not qualify, and this was its worst run.** With seed 1013, 1,790,173 were late beside 157 million deliveries, 149 sends were refused, and 56 had no answer in 13 s. One bridge had 62% stolen, and the bridges' hosts were 77% busy in calm.
One host of peers, with 26% stolen, fell behind at 39 s and never recovered. It had 848,908 of the late deliveries, the slowest after 164 s. Every other host had some of 51 to 73 s. Nine in ten hosts had their fifth back after 20 s, and their four in five after 24 s.
The old build did not play this load on these hosts, so the run does not say whether the build or the hosts made it worse than [before](an-eighth.md).

## What stands in the way

- **Packets, on full hosts.** At full size a bridge's host spends 29% of its cores on sending in calm, and 9% on computing. A crowd takes it to 84 to 91% busy, where it lets in 194 callers a second. Three in five of a calm bridge's writes are beats, which peers need to notice a frozen bridge in time. So the next step is a design in which relays carry the beats, or a fourth core.
- **A starved host of peers does not recover by itself.** Its traffic doubles just when it has least time. That decided the slowest delivery of the whole, of the stand-in and of every `commonhall` run here ([K28](bugs/K28.md)). Real devices do not share a host with 3,400 others, so this is partly the test's shape, but the target includes it.
- **`commonhall` needs about twice the callers a second that its bridges let in:** [1,040, against 575](packets-of-a-crowd.md).

At full size the return took 9 times its limit, the cold start and the calm's slowest delivery 26 times, and a kill 3 times. Only the freeze was within twice its limit.
