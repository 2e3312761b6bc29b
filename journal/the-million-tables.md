# The lab's tables for the million

`shardline-lab report --table` made these from the records of [the full-size run](the-million.md).
Packets and bytes are those of the tunnel's interface, which counts both directions as both out and in.

## When the machines had finished, in seconds

| phase | begins at | hosts | a host's figure | half | 90% | last | the tail |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | -76.01 | 294 peers' | its last peer has caught up | 23.74 | 23.98 | 54.78 | 30.80 |
| cold start | -76.01 | 192 bridges' | its last peer has caught up | 38.87 | 47.94 | 54.08 | 6.14 |
| calm | 0.00 | 294 peers' | its slowest delivery | 18.78 | 18.88 | 21.83 | 2.95 |
| kill bridge 177 | 60.00 | 294 peers' | its slowest delivery | 1.78 | 2.18 | 3.05 | 0.87 |
| start bridge 177 | 66.00 | 294 peers' | its slowest delivery | 1.94 | 2.20 | 3.41 | 1.21 |
| pause bridge 171 | 74.00 | 294 peers' | its slowest delivery | 1.95 | 2.25 | 3.03 | 0.79 |
| resume bridge 171 | 80.00 | 294 peers' | its slowest delivery | 2.05 | 2.47 | 2.88 | 0.41 |
| offline 200000 peers | 86.00 | 294 peers' | its slowest delivery | 2.19 | 2.44 | 3.22 | 0.78 |
| online 200000 peers | 106.00 | 294 peers' | its last peer has caught up | 11.37 | 11.65 | 12.92 | 1.27 |
| online 200000 peers | 106.00 | 192 bridges' | its last peer has caught up | 10.47 | 11.86 | 12.92 | 1.07 |

## What the cores did, up to the 90% point

| phase | hosts | for, s | computing | in the kernel | other programs | the lab | stolen | waiting for the disk | idle | of all that, interrupts | a task waited for a core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | peers' | 23.98 | 21% | 10% | 18% | 0% | 8% | 3% | 39% | 4% | 28% |
| cold start | bridges' | 23.98 | 25% | 7% | 30% | 0% | 12% | 0% | 25% | 6% | 48% |
| calm | peers' | 59.00 | 14% | 6% | 26% | 1% | 9% | 0% | 43% | 5% | 30% |
| calm | bridges' | 59.00 | 9% | 4% | 25% | 1% | 6% | 2% | 52% | 6% | 29% |
| kill bridge 177 | peers' | 6.99 | 14% | 5% | 27% | 1% | 9% | 0% | 44% | 5% | 30% |
| kill bridge 177 | bridges' | 6.99 | 9% | 4% | 25% | 1% | 7% | 2% | 52% | 6% | 29% |
| start bridge 177 | peers' | 5.02 | 14% | 5% | 26% | 2% | 9% | 0% | 45% | 5% | 29% |
| start bridge 177 | bridges' | 5.02 | 10% | 4% | 24% | 2% | 7% | 2% | 50% | 6% | 30% |
| pause bridge 171 | peers' | 2.98 | 14% | 5% | 26% | 0% | 9% | 0% | 45% | 5% | 28% |
| pause bridge 171 | bridges' | 2.98 | 9% | 4% | 24% | 1% | 8% | 1% | 52% | 6% | 29% |
| resume bridge 171 | peers' | 6.74 | 14% | 5% | 27% | 1% | 8% | 0% | 44% | 5% | 30% |
| resume bridge 171 | bridges' | 6.74 | 10% | 4% | 25% | 1% | 6% | 1% | 52% | 6% | 30% |
| offline 200000 peers | peers' | 13.19 | 13% | 4% | 23% | 1% | 8% | 0% | 51% | 5% | 24% |
| offline 200000 peers | bridges' | 13.19 | 9% | 4% | 22% | 1% | 6% | 1% | 56% | 5% | 26% |
| online 200000 peers | peers' | 11.65 | 25% | 8% | 29% | 1% | 7% | 0% | 30% | 6% | 42% |
| online 200000 peers | bridges' | 11.65 | 22% | 11% | 31% | 1% | 11% | 1% | 23% | 7% | 52% |

## One host's disk and network in a second, up to the 90% point

| phase | hosts | disk busy | syncing | a sync, ms | packets out; in | MB out; in | resent | handshakes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | peers' | 31% | 0% | 0 | 12,337; 12,300 | 10; 10 | 115 | 0 |
| cold start | bridges' | 3% | 6% | 9.7 | 19,755; 19,764 | 16; 2.7 | 95 | 682 |
| calm | peers' | 1% | 0% | 0 | 24,980; 24,983 | 33; 32 | 62 | 0 |
| calm | bridges' | 12% | 16% | 3.8 | 13,341; 13,341 | 7.1; 2.7 | 40 | 10 |
| kill bridge 177 | peers' | 2% | 0% | 0 | 25,373; 25,373 | 33; 32 | 48 | 0 |
| kill bridge 177 | bridges' | 12% | 16% | 3.9 | 13,105; 13,103 | 6.8; 2.7 | 19 | 10 |
| start bridge 177 | peers' | 2% | 0% | 0 | 24,045; 24,044 | 32; 31 | 23 | 0 |
| start bridge 177 | bridges' | 12% | 16% | 4.0 | 13,035; 13,035 | 6.5; 2.7 | 20 | 21 |
| pause bridge 171 | peers' | 2% | 0% | 0 | 23,992; 23,992 | 31; 30 | 19 | 0 |
| pause bridge 171 | bridges' | 11% | 15% | 3.8 | 13,380; 13,380 | 6.4; 2.7 | 18 | 10 |
| resume bridge 171 | peers' | 2% | 0% | 0 | 26,006; 26,006 | 31; 30 | 79 | 0 |
| resume bridge 171 | bridges' | 10% | 14% | 3.6 | 13,864; 13,864 | 6.7; 2.8 | 23 | 17 |
| offline 200000 peers | peers' | 1% | 0% | 0 | 20,439; 20,440 | 21; 21 | 33 | 0 |
| offline 200000 peers | bridges' | 8% | 12% | 3.2 | 12,246; 12,246 | 6.7; 2.3 | 22 | 12 |
| online 200000 peers | peers' | 2% | 0% | 0 | 29,567; 29,570 | 54; 55 | 347 | 0 |
| online 200000 peers | bridges' | 14% | 30% | 8.2 | 18,134; 18,134 | 41; 4.5 | 157 | 194 |

## Single requests, in ms

| phase | request | count | typical | slowest 1% | slowest |
| --- | --- | --- | --- | --- | --- |
| cold start | start | 1,000,000 | 9,961 | 22,544 | 54,076 |
| calm | ack | 176,626 | 41 | 254 | 18,764 |
| calm | ack, from the ID on | 176,626 | 43 | 193 | 18,295 |
| calm | delivery | 414,494,382 | 524 | 1,049 | 21,830 |
| calm | delivery, 10+ members | 4,305,142 | 41 | 590 | 20,952 |
| calm | delivery, 100+ members | 17,416,990 | 483 | 1,016 | 21,365 |
| calm | delivery, 1000+ members | 59,550,223 | 516 | 1,016 | 21,415 |
| calm | delivery, 10000+ members | 190,795,821 | 524 | 1,049 | 21,788 |
| calm | delivery, 100000+ members | 142,426,206 | 524 | 1,081 | 21,830 |
| kill bridge 177 | return | 1 | 140 | 140 | 140 |
| kill bridge 177 | ack | 18,066 | 43 | 279 | 1,308 |
| kill bridge 177 | ack, from the ID on | 18,066 | 44 | 193 | 1,292 |
| kill bridge 177 | delivery | 39,186,640 | 524 | 1,311 | 3,049 |
| start bridge 177 | ack | 24,004 | 42 | 250 | 1,856 |
| start bridge 177 | ack, from the ID on | 24,004 | 43 | 176 | 1,762 |
| start bridge 177 | delivery | 55,860,547 | 590 | 1,049 | 3,409 |
| pause bridge 171 | return | 2 | 279 | 287 | 287 |
| pause bridge 171 | ack | 17,955 | 41 | 246 | 1,313 |
| pause bridge 171 | ack, from the ID on | 17,955 | 43 | 156 | 782 |
| pause bridge 171 | delivery | 43,517,612 | 590 | 1,049 | 3,032 |
| resume bridge 171 | ack | 18,002 | 42 | 238 | 564 |
| resume bridge 171 | ack, from the ID on | 18,002 | 43 | 164 | 571 |
| resume bridge 171 | delivery | 40,575,108 | 524 | 1,049 | 2,882 |
| offline 200000 peers | return | 2 | 655 | 726 | 726 |
| offline 200000 peers | ack | 48,735 | 32 | 229 | 2,505 |
| offline 200000 peers | ack, from the ID on | 48,735 | 41 | 147 | 955 |
| offline 200000 peers | delivery | 92,531,191 | 524 | 1,049 | 3,218 |
| online 200000 peers | return | 200,002 | 5,112 | 10,224 | 12,925 |
| online 200000 peers | ack | 86,617 | 96 | 4,325 | 9,591 |
| online 200000 peers | ack, from the ID on | 86,617 | 78 | 901 | 25,180 |
| online 200000 peers | delivery | 190,229,880 | 655 | 5,243 | 11,900 |
| whole run | ack | 390,005 | 45 | 2,490 | 18,764 |
| whole run | delivery, 10+ members | 9,186,421 | 44 | 3,015 | 20,952 |
| whole run | delivery, 100+ members | 36,878,468 | 508 | 3,342 | 21,365 |
| whole run | delivery, 1000+ members | 125,079,107 | 557 | 3,211 | 21,415 |
| whole run | delivery, 10000+ members | 405,665,776 | 557 | 3,080 | 21,788 |
| whole run | delivery, 100000+ members | 299,585,588 | 541 | 3,080 | 21,830 |
| whole run | return outside a crowd | 103,600 | 139 | 3,146 | 19,202 |

## What deliveries waited for, in ms: the mean of all; of the slowest 1%

| phase | request | samples | to the home | at bridges | among relays | in repair | at the reader | untraced |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | delivery | 12,951,928 | 13; 121 | 482; 1,531 | 37; 95 | 0.6; 24 | 0.1; 2.4 | 1.2; 125 |
| calm | delivery, 10+ members | 134,776 | -2.5; 204 | 69; 1,166 | 1.8; 16 | 0.1; 6.0 | 0.1; 1.6 | 0.3; 28 |
| calm | delivery, 100+ members | 544,071 | 16; 501 | 474; 1,421 | 6.2; 20 | 0.6; 14 | 0.4; 2.4 | 0.6; 60 |
| calm | delivery, 1000+ members | 1,862,308 | 14; 359 | 499; 1,488 | 20; 54 | 0.8; 27 | 0.2; 1.6 | 0.4; 44 |
| calm | delivery, 10000+ members | 5,960,458 | 15; 78 | 487; 1,561 | 37; 84 | 0.6; 27 | 0.1; 2.1 | 1.2; 118 |
| calm | delivery, 100000+ members | 4,450,315 | 11; 31 | 482; 1,519 | 49; 121 | 0.5; 19 | 0.1; 3.2 | 1.8; 179 |
| kill bridge 177 | delivery | 1,224,798 | 33; 287 | 472; 858 | 35; 53 | 0.3; 1.3 | 0.1; 0.7 | 0.0; 0 |
| start bridge 177 | delivery | 1,745,361 | 17; 38 | 493; 1,062 | 33; 64 | 0.4; 15 | 0.1; 1.3 | 0; 0 |
| pause bridge 171 | delivery | 1,359,201 | 16; 78 | 501; 981 | 32; 64 | 0.9; 34 | 0.1; 0.4 | 0; 0 |
| resume bridge 171 | delivery | 1,267,225 | 15; 21 | 468; 907 | 38; 75 | 0.2; 2.9 | 0.1; 0.2 | 0; 0 |
| offline 200000 peers | delivery | 2,889,347 | 9.7; 25 | 486; 968 | 25; 65 | 0.6; 12 | 0.1; 0.8 | 0; 0 |
| online 200000 peers | delivery | 5,948,195 | 274; 3,721 | 591; 1,298 | 54; 59 | 9.5; 37 | 0.5; 2.2 | 0.0; 3.3 |

## What starts and returns waited for, in ms: the mean of all; of the slowest 1%

| phase | request | samples | opening | retrying | connecting | at the door | subscribing | fetching |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | start | 1,000,000 | 292; 518 | 5,584; 11,094 | 681; 1,544 | 2,828; 6,189 | 887; 1,627 | 0; 0 |
| kill bridge 177 | return | 1 | 2; 2 | 0; 0 | 3; 3 | 134; 134 | 0; 0 | 0; 0 |
| pause bridge 171 | return | 2 | 4.5; 4.5 | 0; 0 | 24; 24 | 247; 247 | 1; 1 | 2.5; 2.5 |
| offline 200000 peers | return | 2 | 52; 52 | 0; 0 | 72; 72 | 402; 402 | 156; 156 | 0.5; 0.5 |
| online 200000 peers | return | 200,002 | 963; 1,287 | 622; 1,667 | 98; 160 | 1,941; 3,287 | 904; 1,567 | 439; 1,237 |
| whole run | return outside a crowd | 103,590 | 18; 336 | 8.8; 517 | 16; 172 | 167; 1,523 | 42; 1,445 | 11; 468 |

## Why the last were last

| phase | host | took, s | busy | stolen | other programs | a check, µs | peers or deliveries | MB | waited most | its bridge: busy, stolen | why |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | peers' median | 23.74 | 42% | 6% | 16% | 59 | 3,402 | 0 |  |  |  |
| cold start | peers' last 29 | 24.19 | 49% | 12% | 15% | 60 | 3,402 | 0 |  |  | a slower machine: 14; its bridge's host was full: 19 |
| cold start | peers' last, machine 434 | 54.78 | 88% | 47% | 7% | 59 | 3,402 | 0 | retrying | 160: 44%, 5% | a slower machine |
| cold start | bridges' median | 38.87 | 50% | 6% | 24% | 59 | 5,267 | 0 |  |  |  |
| cold start | bridges' last 19 | 49.17 | 51% | 5% | 25% | 60 | 5,236 | 0 |  |  | a slower machine: 3; more work: 2; waiting for others: 14 |
| cold start | bridges' last, machine 160 | 54.08 | 44% | 5% | 22% | 54 | 5,730 | 0 |  | 160: 44%, 5% | waiting for others |
| calm | peers' median | 18.78 | 55% | 6% | 27% | 58 | 1,412,027 | 1,449 |  |  |  |
| calm | peers' last 29 | 19.08 | 66% | 17% | 24% | 59 | 1,413,159 | 1,452 |  |  | a slower machine: 13; waiting for others: 16 |
| calm | peers' last, machine 404 | 21.83 | 81% | 26% | 25% | 59 | 1,370,836 | 1,405 | at bridges | 171: 50%, 8% | a slower machine |
| kill bridge 177 | peers' median | 1.78 | 53% | 5% | 28% | 57 | 133,435 | 140 |  |  |  |
| kill bridge 177 | peers' last 29 | 2.38 | 64% | 18% | 23% | 57 | 133,528 | 140 |  |  | a fault hit its bridge: 8; a slower machine: 14; waiting for others: 13 |
| kill bridge 177 | peers' last, machine 404 | 3.05 | 85% | 26% | 23% | 62 | 129,153 | 134 | at bridges | 122: 63%, 15% | a slower machine |
| start bridge 177 | peers' median | 1.94 | 52% | 5% | 27% | 57 | 190,033 | 198 |  |  |  |
| start bridge 177 | peers' last 29 | 2.28 | 62% | 15% | 26% | 57 | 190,191 | 198 |  |  | a fault hit its bridge: 2; a slower machine: 14; its bridge's host was full: 19; waiting for others: 2 |
| start bridge 177 | peers' last, machine 346 | 3.41 | 90% | 50% | 11% | 64 | 184,492 | 194 | at bridges | 171: 67%, 21% | a slower machine |
| pause bridge 171 | peers' median | 1.95 | 53% | 5% | 27% | 58 | 148,160 | 151 |  |  |  |
| pause bridge 171 | peers' last 29 | 2.31 | 56% | 10% | 25% | 58 | 148,921 | 152 |  |  | a fault hit its bridge: 23; a slower machine: 12; waiting for others: 4 |
| pause bridge 171 | peers' last, machine 399 | 3.03 | 52% | 11% | 25% | 54 | 151,862 | 156 | at bridges | 182: 86%, 38% | waiting for others |
| resume bridge 171 | peers' median | 2.05 | 53% | 5% | 27% | 58 | 137,992 | 140 |  |  |  |
| resume bridge 171 | peers' last 29 | 2.59 | 56% | 6% | 27% | 59 | 138,869 | 141 |  |  | a fault hit its bridge: 3; a slower machine: 6; waiting for others: 21 |
| resume bridge 171 | peers' last, machine 376 | 2.88 | 78% | 32% | 20% | 61 | 139,648 | 143 | at bridges | 171: 68%, 16% | a slower machine; a fault hit its bridge |
| offline 200000 peers | peers' median | 2.19 | 50% | 4% | 24% | 58 | 314,140 | 319 |  |  |  |
| offline 200000 peers | peers' last 29 | 2.56 | 57% | 10% | 22% | 58 | 312,555 | 319 |  |  | a slower machine: 11; waiting for others: 18 |
| offline 200000 peers | peers' last, machine 232 | 3.22 | 79% | 46% | 11% | 57 | 335,626 | 338 | at bridges | 23: 49%, 8% | a slower machine |
| online 200000 peers | peers' median | 11.37 | 69% | 4% | 30% | 58 | 681 | 83 |  |  |  |
| online 200000 peers | peers' last 29 | 11.90 | 78% | 11% | 27% | 58 | 682 | 83 |  |  | a slower machine: 10; its bridge's host was full: 1; waiting for others: 18 |
| online 200000 peers | peers' last, machine 376 | 12.92 | 94% | 34% | 16% | 58 | 666 | 75 | at the door | 146: 89%, 14% | a slower machine |
| online 200000 peers | bridges' median | 10.47 | 74% | 9% | 31% | 58 | 1,069 | 0 |  |  |  |
| online 200000 peers | bridges' last 19 | 12.14 | 82% | 12% | 32% | 54 | 915 | 0 |  |  | a slower machine: 3; its bridge's host was full: 1; more work: 3; waiting for others: 13 |
| online 200000 peers | bridges' last, machine 146 | 12.92 | 89% | 14% | 34% | 54 | 816 | 0 |  | 146: 89%, 14% | waiting for others |

## What had to be done

| phase | posts | deliveries | their MB | peers that entered | their dials | MB that they had missed |
| --- | --- | --- | --- | --- | --- | --- |
| cold start | 0 | 0 | 0 | 1,000,000 | 2,737,554 | 0 |
| calm | 176,626 | 414,494,382 | 425,785 | 0 | 0 | 0 |
| kill bridge 177 | 18,066 | 39,186,640 | 41,059 | 1 | 1 | 0 |
| start bridge 177 | 24,004 | 55,860,547 | 58,063 | 0 | 0 | 0 |
| pause bridge 171 | 17,955 | 43,517,612 | 44,515 | 2 | 2 | 0.0 |
| resume bridge 171 | 18,002 | 40,575,108 | 41,143 | 0 | 0 | 0 |
| offline 200000 peers | 48,735 | 92,531,191 | 93,986 | 2 | 2 | 0.0 |
| online 200000 peers | 86,617 | 190,229,880 | 196,257 | 200,002 | 300,199 | 24,299 |

## What all hosts spent, until the last had finished

| phase | hosts | for, s | cores | a check, µs | core-seconds | with no idle core, s | handshakes | writes to peers | syncs | packets out | MB out |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | peers' | 54.78 | 1,470 | 59 | 28,627 | 21 | 0 | 0 | 0 | 161,575,486 | 82,039 |
| cold start | bridges' | 54.78 | 576 | 59 | 13,700 | 26 | 3,213,243 | 35,062,211 | 51,468 | 155,355,602 | 79,474 |
| calm | peers' | 59.00 | 1,470 | 58 | 41,406 | 31 | 0 | 0 | 0 | 433,299,482 | 572,668 |
| calm | bridges' | 59.00 | 576 | 59 | 13,578 | 25 | 118,122 | 52,292,048 | 461,445 | 151,123,669 | 80,008 |
| kill bridge 177 | peers' | 7.51 | 1,470 | 57 | 5,152 | 3.8 | 0 | 0 | 0 | 55,791,111 | 71,971 |
| kill bridge 177 | bridges' | 7.51 | 576 | 58 | 1,710 | 3.2 | 15,675 | 6,498,802 | 58,855 | 18,873,423 | 9,800 |
| start bridge 177 | peers' | 9.21 | 1,470 | 57 | 6,230 | 4.7 | 0 | 0 | 0 | 65,285,977 | 88,154 |
| start bridge 177 | bridges' | 9.21 | 576 | 58 | 2,118 | 4.0 | 35,087 | 7,707,260 | 71,974 | 23,112,776 | 11,348 |
| pause bridge 171 | peers' | 8.03 | 1,470 | 58 | 5,423 | 4.1 | 0 | 0 | 0 | 57,276,883 | 81,235 |
| pause bridge 171 | bridges' | 8.03 | 576 | 59 | 1,848 | 3.5 | 21,687 | 6,955,986 | 62,379 | 20,440,632 | 9,788 |
| resume bridge 171 | peers' | 7.88 | 1,470 | 58 | 5,459 | 4.1 | 0 | 0 | 0 | 58,842,717 | 67,516 |
| resume bridge 171 | bridges' | 7.88 | 576 | 59 | 1,841 | 3.4 | 24,373 | 6,814,730 | 59,502 | 20,844,739 | 10,640 |
| offline 200000 peers | peers' | 22.22 | 1,470 | 58 | 14,350 | 11 | 0 | 0 | 0 | 133,675,148 | 160,459 |
| offline 200000 peers | bridges' | 22.22 | 576 | 59 | 5,031 | 9.4 | 129,139 | 16,258,412 | 154,596 | 54,189,290 | 35,225 |
| online 200000 peers | peers' | 12.92 | 1,470 | 58 | 11,934 | 8.8 | 0 | 0 | 0 | 112,523,790 | 199,220 |
| online 200000 peers | bridges' | 12.92 | 576 | 58 | 4,709 | 9.2 | 458,994 | 12,101,109 | 91,638 | 44,305,751 | 95,463 |
