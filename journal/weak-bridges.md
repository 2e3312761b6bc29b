# A weak bridge beside a fault or a crowd

## The problem

On real hosts, of which several lose 40 to 60% of their time, `million` was late after its freeze, and its crowd needed 11 to 32 s to be back ([the runs](returns-on-real-hosts.md)).
The rig now has such a host: `--slow-bridge stolen` takes 60% of one bridge's cores. With `million` on 4,500 peers and bridges of 0.8 of a core, it showed both: 12.5 s for the freeze, and 11.3 s until the crowd was back.
I traced the runs with [a throwaway log](weak-bridges-trace.patch) of every dial and move, and of each bridge's members and write delay. The second patch below goes on top of it, and `X=pair` or `X=level` turns its rules on.

## What the traces showed

- **The freeze put 86% of the peers on one bridge.** After the kill, the two survivors stood by for each other's peers, up to 76% of them. The restarted bridge had no members, and too few standbys.
- **A seat that had once been swamped sent no failure notices** for many seconds after its writes were prompt again, because any queue kept that state, also another seat's.
- **Callers waited at the weak door for 7.5 s or more,** a limit from the time when doors spread crowds out. A peer whose primary was frozen had no limit at all.
  At an eighth of the million, five bridges with over a third of their time stolen let in about 100 callers a second, and the others' lines were gone after 3 to 4 s.
- **The jury is blind when it is needed.** It takes two sound seats to find the third slow, so it finds nothing while one is dead or frozen, or for 4 s after.
- **The many handovers are no fault of their own.** Each finding moves all of a bridge's 5,200 peers, and an eighth had several. A seat is also found slow just for carrying most of its shard.
- **Doors do not hold up the returning peers' own posts.** In two runs of an eighth, with 46 hosts of peers each, 87 hosts had all of those saved within 5 s.
  The other five had 44 to 56% of their time stolen. The two slowest, at 9 and 31 s, each had 15,000 failed dials, where a sound host had about ten.
  A dial's 2 s can run out while its goroutine waits for a processor: in a small program with a run queue of 2.3 s, all of 20 dials to a listener on the same machine failed. That this is what those hosts met is an inference.

## What each change gained

These are the slowest delivery, or the slowest return, in seconds. They are from an idle machine of 32 cores with five rigs side by side, and each figure is one run. All cases but `choke` and the last row are short of processor time, across regions.
"Weak" is `--bridge-cores 1 --slow-bridge stolen`, and "tight" is `--bridge-cores 0.47`. Runs of one build differ by 3 s or more in a freeze.

| change | case | without it | with it |
| --- | --- | --- | --- |
| [A standby is kept while a neighbour is in doubt too](bugs/choked-bridges-recover-more-slowly.md) | `choke`, where 0.9.0 took 21.5 and 14.6 | 27.1, 20.6 | 14.7, 13.0, 13.5 |
| Standbys go where a failure would leave the other two level | Weak `freeze` | 14.2, 13.1; 11.7, 6.5 | 10.7, 7.6; 4.5, 5.1 |
| | Tight `freeze` | 5.8, 9.8 | 4.8, 5.2 |
| The next two together | Weak `freeze` | 10.7, 7.6 | 6.2, 3.9 |
| Notices resume once a seat's own writes are prompt | Weak `freeze` | 3.3, 7.2 | 5.4, 4.7 |
| A caller in line also tries the next door, after 2 to 3 s, or 1 to 2 s in a failover | Weak `freeze` | 4.2, 6.6 | 5.4, 4.7 |
| | Weak `storm`, until all are back | 7.5, 6.2, 9.2, 4.7 | 5.0, 6.2, 6.9, 6.0 |
| | `storm` on equal bridges, until all are back | 4.3 | **4.8** |
| | The same, short of packets | 3.7 | **4.9** |
| A dial's time limit waits its turn for a processor | The small program's 20 dials | All fail | None fails |

So only the first two changes have a gain that stands out from the noise by itself. Second lines cost an even crowd up to 1.2 s, which is why the wait is now 3 to 4 s.
The rig does not show the dials' fault, since its hosts of peers are smaller: `storm --slow-peers processor` took 15.2 s without that change and 19.2 with it, in one run each.

Some rows had other options on in both columns: the second pair of weak freezes and the tight ones had the calls of the first option below.

## Before and after

These ran in turn on the same machine, on seeds 991 to 993. "After" is c1f8114d with both patches of this entry applied and switched off, so it has that day's other changes too. No run lost, repeated or misordered a message.

| case | 0.10.0 (f6a21218) | after |
| --- | --- | --- |
| `choke` | 27.0, 19.7, 25.1 | 14.6, 13.4, 12.6 |
| Weak `freeze` | 12.6, 6.0, 5.7 | 4.0, 4.0, 3.9 |
| Tight `freeze` | 4.7, 5.0, 7.9 | **5.8,** 3.3, 5.0 |
| Weak `storm` | 5.6, 4.7, 3.6 | 3.9, 4.4, 3.4 |
| The same, until all are back | 9.2, 5.7, 6.8 | 5.2, 5.4, 5.5 |

`commonhall`'s frozen zone was played only on the way, cut to 34 s, with 0.65 of a core. It took 12.9 and 4.9 s, where 0.9.0 with its lighter lab phones took 4.9 and 4.7. In a traced run both survivors were full for 10 s. No change here addresses that.

## What lost

| option | result |
| --- | --- |
| [A seat at ease calls the peers of one whose writes are far later](weak-bridges-pairs.patch), with no third seat's word | Weak `freeze` took 4.5, 5.1, 3.8 and 4.9 s, against 6.2, 3.9, 5.4 and 4.7. With 0.8 of a core it took 11.4 and 12.6, against 12.5 and 9.7, and three times as many deliveries were late. A peer that has moved has no standby for the next fault. |
| The same, only until the two are level | Weak `freeze` took 7.3, 3.6 and 6.1 s, against 4.0, 4.0 and 3.9. Tight took 4.2, 3.2 and 4.8, against 5.8, 3.3 and 5.0. |
| A seat that is found slow sends its standbys away | `frozen --slow-bridge processor` took 14.3 s, against 11.0, in one run each. Closing them kept it busy for 10 s. |
| The door bears two or four times the wait for a processor while callers wait | Weak `storm` was back after 7.2 and 5.5 s, and 6.2 and 5.6, against 6.9 and 6.0. The slowest delivery rose by up to 1.3 s. |
| Giving a silent standby up a second later, for `choke` | 23.7 and 22.0 s. |
| Trying the third seat after 1.2 to 2 s in any line, while standbys were still given up | `choke` made 2,500 more dials, and took 2 to 4 s longer. |

## What is left

**A freeze is still late where the weak bridge cannot carry its own share.** With 0.8 of a core, so 0.32 for the weak one, it took 9 to 13 s with every option above.
While one seat is frozen, each save needs the weak one. It takes some hundreds of failovers, its link overflows, and its answers to the leader are lost with everything else. Peers that leave cost it as much as peers that come.
The remedy would have to act before the fault: seats would compare how busy they are in calm, and level that, and not their numbers of peers and standbys. That was not built.

**A crowd on a starved host of peers** is late for as long as the host is starved, and so are that host's posts.
