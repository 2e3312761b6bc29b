# Full bridges recover from a choke or a freeze more slowly than in 0.9.0

**State:** partly fixed

**Found** on the rig. These are the slowest deliveries in seconds on seeds 951 to 953, with up to 38% of the time stolen.

| case | 0.9.0 | 0.10.0 |
| --- | --- | --- |
| `choke` | 19.8, 20.7, 14.1 | 33.6, 19.7, 27.6 |
| `freeze --regions --short-of processor` | 8.7, 7.8, 3.0 | 26.4, 5.2, 7.6 |
| `commonhall`'s frozen zone | 3.8, 10.3, 2.9 | 21.1, 14.2, 3.0 |
| A slow bridge | 9.5, 13.8, 12.0 | 3.2, 3.7, 4.3 |
| A fifth returns | 7.7, 10.8, 9.9 | 5.2, 4.1, 4.0 |
| Four in five return | 12.3, 22.1, 13.2 | 14.3, 7.1, 9.2 |

**Cause of `choke`.** A peer whose two bridges and third dial were all silent took its own links for lost, gave up its standby, and dialled two seats at once. In a choke every peer did that.
4,000 living standbys were closed, and 15,000 dials, where 0.9.0 made 8,000, kept the bridges' links overflowing for 5 s after the choke. The fixed limits on silence, which [had been suspected](../rule-ablation.md), were not the cause.

**Fix.** Neighbours tell each other of a silence that no notice explains. A peer that hears this knows that its links work, and keeps its standby. Phones have no neighbours, so they still give theirs up.

**Cause of `freeze`.** After the kill, most peers had put their standbys on the only other living seat. The freeze then left 3,900 peers on one bridge and 600 on the other, and whether the first collapsed was chance. 0.9.0 had that fault too.
Since 0.10.0, a seat whose writes had once been a second late also sent no failure notices for as long as it saw any queue, even another seat's.

**Fix.** Standbys go where a failure would leave the other two seats level, and notices resume once the seat's own writes are prompt. [Weak bridges](../weak-bridges.md) has the figures, and what is left.

**After both fixes.** a5f5841e and f737426c were played in turn on an otherwise idle 32-core machine, on the same seeds, with the two cases side by side on 16 cores each.

| case | 0.9.0 | 0.11.0 |
| --- | --- | --- |
| `choke`, the slowest delivery in seconds | 13.8, 13.1, 13.8 | 13.7, 12.8, 16.2 |
| `choke`, late deliveries of about 940,000 | 51,595, 52,196, 64,081 | 57,506, 61,866, 77,138 |
| `freeze --regions --short-of processor`, the slowest | 4.9, 3.2, 2.8 | 2.2, 2.2, 2.4 |

So `freeze` is better than in 0.9.0. `choke` is still worse: it has 11 to 20% more late deliveries on every seed, and its slowest took 2.4 s longer on one. The cause of that is not known.

**Measured again** in the same way, on 5259b064, with seeds 951 to 953 and 961 to 963 for `choke`.

| case | 0.9.0 | 5259b064 |
| --- | --- | --- |
| `choke`, the slowest delivery in seconds | 21.8, 13.5, 14.6; 14.5, 15.6, 13.7 | 14.0, 14.0, 13.8; 14.1, 12.7, 13.4 |
| `choke`, late deliveries in thousands | 61, 42, 63; 63, 54, 51 | 47, 58, 64; 57, 52, 60 |
| `freeze --regions --short-of processor`, the slowest | 4.2, 3.5, 3.0 | 2.3, 3.0, 2.5 |

`choke` now has 1% more late deliveries in all, and fewer on three seeds of six. One build's runs differ by far more, so the two are level. Half as many peers leave a living bridge.
No change was aimed at this case, so the earlier gap may have been chance. Both builds miss the 5 s, and need about 12 s from the choke's end to be steady.

**Left.** `commonhall`'s frozen zone was not shown to be mended, and a choke with phones was not played.

**Cost.** Neighbours send each other word of a silence. That traffic was not measured by itself.

**Tests.** `TestAPeerKeepsItsSilentStandbyIfANeighbourIsInDoubtToo`, `TestStandbysGoAtThePaceOfTheSeatThatTakesThem` and `TestASeatHintsAgainAsSoonAsItsOwnWritesArePrompt`.

No test is expected to fail for what is left, which only the rig has shown.
