# The lab's tables of the last million

They are of [the whole run](the-last-million.md#the-whole) at ec59eed3, as `shardline-lab report --table` wrote them.

### When the machines had finished, in seconds

| phase | begins at | hosts | a host's figure | half | 90% | last | the tail |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | -60.59 | 294 peers' | its last peer has caught up | 30.17 | 31.33 | 56.36 | 25.03 |
| cold start | -60.59 | 192 bridges' | its last peer has caught up | 43.55 | 49.94 | 55.57 | 5.63 |
| calm | 0.00 | 294 peers' | its slowest delivery | 11.20 | 11.40 | 18.50 | 7.10 |
| kill bridge 177 | 60.00 | 294 peers' | its slowest delivery | 2.64 | 3.08 | 4.06 | 0.98 |
| start bridge 177 | 66.00 | 294 peers' | its slowest delivery | 1.73 | 1.97 | 7.63 | 5.66 |
| pause bridge 171 | 74.00 | 294 peers' | its slowest delivery | 7.40 | 9.68 | 32.87 | 23.19 |
| resume bridge 171 | 80.00 | 294 peers' | its slowest delivery | 25.49 | 28.89 | 37.84 | 8.95 |
| offline 200000 peers | 86.00 | 294 peers' | its slowest delivery | 22.61 | 23.41 | 72.91 | 49.50 |
| online 200000 peers | 106.00 | 294 peers' | its last peer has caught up | 10.49 | 11.37 | 58.76 | 47.39 |
| online 200000 peers | 106.00 | 192 bridges' | its last peer has caught up | 52.01 | 57.11 | 58.76 | 1.65 |

### What the cores did, up to the 90% point

| phase | hosts | for, s | computing | in the kernel | other programs | the lab | stolen | waiting for the disk | idle | of all that, interrupts | a task waited for a core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | peers' | 31.33 | 16% | 8% | 16% | 0% | 11% | 2% | 47% | 4% | 23% |
| cold start | bridges' | 31.33 | 22% | 6% | 26% | 0% | 12% | 0% | 33% | 6% | 42% |
| calm | peers' | 59.00 | 17% | 7% | 26% | 1% | 11% | 0% | 38% | 5% | 34% |
| calm | bridges' | 59.00 | 11% | 5% | 25% | 1% | 11% | 2% | 46% | 6% | 34% |
| kill bridge 177 | peers' | 3.08 | 17% | 6% | 26% | 2% | 9% | 0% | 40% | 5% | 32% |
| kill bridge 177 | bridges' | 3.08 | 10% | 5% | 25% | 2% | 9% | 2% | 48% | 6% | 32% |
| start bridge 177 | peers' | 8.71 | 16% | 5% | 26% | 1% | 9% | 0% | 43% | 5% | 30% |
| start bridge 177 | bridges' | 8.71 | 10% | 4% | 24% | 1% | 8% | 1% | 51% | 5% | 30% |
| pause bridge 171 | peers' | 11.75 | 17% | 6% | 27% | 1% | 10% | 0% | 39% | 5% | 34% |
| pause bridge 171 | bridges' | 11.75 | 11% | 5% | 25% | 1% | 9% | 1% | 48% | 6% | 32% |
| resume bridge 171 | peers' | 30.64 | 18% | 6% | 24% | 1% | 12% | 0% | 40% | 5% | 32% |
| resume bridge 171 | bridges' | 30.64 | 13% | 6% | 25% | 1% | 10% | 1% | 44% | 5% | 34% |
| offline 200000 peers | peers' | 23.41 | 17% | 6% | 23% | 1% | 12% | 0% | 41% | 5% | 30% |
| offline 200000 peers | bridges' | 23.41 | 12% | 6% | 24% | 1% | 10% | 1% | 45% | 5% | 33% |
| online 200000 peers | peers' | 11.37 | 26% | 8% | 28% | 1% | 10% | 0% | 27% | 6% | 43% |
| online 200000 peers | bridges' | 11.37 | 22% | 10% | 30% | 1% | 11% | 1% | 24% | 7% | 51% |

### One host's disk and network in a second, up to the 90% point

| phase | hosts | disk busy | syncing | a sync, ms | packets out; in | MB out; in | resent | handshakes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | peers' | 25% | 0% | 0 | 11,007; 10,987 | 8.4; 8.4 | 100 | 0 |
| cold start | bridges' | 2% | 5% | 7.4 | 16,597; 16,609 | 13; 2.2 | 85 | 509 |
| calm | peers' | 2% | 0% | 0 | 26,368; 26,381 | 34; 33 | 127 | 0 |
| calm | bridges' | 15% | 20% | 4.9 | 13,975; 13,974 | 9.9; 2.8 | 98 | 19 |
| kill bridge 177 | peers' | 3% | 0% | 0 | 26,599; 26,599 | 33; 32 | 86 | 0 |
| kill bridge 177 | bridges' | 14% | 18% | 4.5 | 14,065; 14,074 | 8.5; 2.9 | 49 | 17 |
| start bridge 177 | peers' | 3% | 0% | 0 | 25,267; 25,267 | 34; 33 | 51 | 0 |
| start bridge 177 | bridges' | 11% | 15% | 3.8 | 13,481; 13,481 | 8.0; 2.8 | 25 | 17 |
| pause bridge 171 | peers' | 3% | 0% | 0 | 27,134; 27,143 | 36; 35 | 121 | 0 |
| pause bridge 171 | bridges' | 10% | 15% | 3.7 | 13,585; 13,585 | 9.1; 2.8 | 67 | 21 |
| resume bridge 171 | peers' | 2% | 0% | 0 | 23,496; 23,500 | 32; 31 | 189 | 0 |
| resume bridge 171 | bridges' | 10% | 16% | 4.5 | 13,657; 13,657 | 14; 3.0 | 94 | 46 |
| offline 200000 peers | peers' | 2% | 0% | 0 | 22,087; 22,090 | 29; 28 | 167 | 0 |
| offline 200000 peers | bridges' | 10% | 16% | 4.4 | 13,369; 13,369 | 13; 2.9 | 81 | 45 |
| online 200000 peers | peers' | 2% | 0% | 0 | 29,770; 29,777 | 57; 57 | 537 | 0 |
| online 200000 peers | bridges' | 12% | 25% | 6.5 | 17,748; 17,748 | 39; 4.5 | 268 | 190 |

### Single requests, in ms

| phase | request | count | typical | slowest 1% | slowest |
| --- | --- | --- | --- | --- | --- |
| cold start | start | 1,000,000 | 9,437 | 24,117 | 55,569 |
| calm | ack | 177,199 | 51 | 672 | 11,431 |
| calm | ack, from the ID on | 177,199 | 26 | 442 | 11,280 |
| calm | delivery | 413,853,570 | 524 | 1,704 | 18,498 |
| calm | delivery, 10+ members | 4,326,654 | 54 | 1,049 | 13,440 |
| calm | delivery, 100+ members | 17,159,524 | 483 | 1,475 | 15,166 |
| calm | delivery, 1000+ members | 59,597,281 | 516 | 1,507 | 18,498 |
| calm | delivery, 10000+ members | 193,649,979 | 516 | 1,671 | 15,204 |
| calm | delivery, 100000+ members | 139,120,132 | 557 | 1,835 | 16,058 |
| kill bridge 177 | ack | 18,103 | 45 | 377 | 1,792 |
| kill bridge 177 | ack, from the ID on | 18,103 | 22 | 233 | 1,700 |
| kill bridge 177 | delivery | 41,774,235 | 590 | 1,573 | 4,061 |
| start bridge 177 | return | 1 | 160 | 160 | 160 |
| start bridge 177 | ack | 23,791 | 43 | 262 | 1,056 |
| start bridge 177 | ack, from the ID on | 23,791 | 20 | 172 | 946 |
| start bridge 177 | delivery | 57,138,515 | 590 | 1,180 | 7,634 |
| pause bridge 171 | return | 3 | 156 | 269 | 269 |
| pause bridge 171 | ack | 17,914 | 43 | 426 | 5,671 |
| pause bridge 171 | ack, from the ID on | 17,914 | 22 | 279 | 3,338 |
| pause bridge 171 | delivery | 47,088,132 | 590 | 1,442 | 32,869 |
| resume bridge 171 | ack | 18,110 | 50 | 590 | 4,435 |
| resume bridge 171 | ack, from the ID on | 18,110 | 25 | 385 | 3,406 |
| resume bridge 171 | delivery | 43,511,151 | 590 | 1,835 | 37,836 |
| offline 200000 peers | return | 1 | 452 | 452 | 452 |
| offline 200000 peers | ack | 48,744 | 42 | 459 | 4,024 |
| offline 200000 peers | ack, from the ID on | 48,744 | 22 | 262 | 3,752 |
| offline 200000 peers | delivery | 89,578,267 | 524 | 1,311 | 72,912 |
| online 200000 peers | return | 200,001 | 3,867 | 11,534 | 58,765 |
| online 200000 peers | ack | 86,120 | 90 | 3,604 | 51,021 |
| online 200000 peers | ack, from the ID on | 86,120 | 47 | 1,343 | 48,124 |
| online 200000 peers | delivery | 182,502,454 | 655 | 4,719 | 58,000 |
| whole run | ack | 389,981 | 53 | 1,868 | 51,022 |
| whole run | delivery, 10+ members | 9,117,854 | 55 | 2,425 | 46,550 |
| whole run | delivery, 100+ members | 36,940,671 | 500 | 2,753 | 48,120 |
| whole run | delivery, 1000+ members | 126,752,836 | 541 | 2,753 | 52,700 |
| whole run | delivery, 10000+ members | 403,753,631 | 541 | 2,687 | 72,912 |
| whole run | delivery, 100000+ members | 298,881,332 | 573 | 3,015 | 52,100 |
| whole run | return outside a crowd | 103,881 | 184 | 2,818 | 52,809 |

### What deliveries waited for, in ms: the mean of all; of the slowest 1%

| phase | request | samples | to the home | at bridges | among relays | in repair | at the reader | untraced |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | delivery | 12,937,399 | 59; 657 | 474; 2,493 | 39; 50 | 1.6; 14 | 0.2; 5.0 | 0.3; 27 |
| calm | delivery, 10+ members | 135,727 | 32; 514 | 89; 2,161 | 1.7; 19 | 0.2; 8.1 | 0.2; 8.0 | 0.3; 29 |
| calm | delivery, 100+ members | 536,509 | 46; 421 | 468; 2,324 | 5.5; 17 | 0.9; 6.9 | 0.6; 6.4 | 0.1; 13 |
| calm | delivery, 1000+ members | 1,863,443 | 46; 310 | 486; 2,479 | 22; 42 | 1.7; 17 | 0.3; 4.8 | 0.1; 12 |
| calm | delivery, 10000+ members | 6,054,199 | 50; 733 | 475; 2,452 | 42; 53 | 1.6; 15 | 0.2; 4.7 | 0.2; 19 |
| calm | delivery, 100000+ members | 4,347,521 | 80; 731 | 480; 2,604 | 47; 47 | 1.6; 12 | 0.2; 5.2 | 0.5; 47 |
| kill bridge 177 | delivery | 1,307,384 | 64; 638 | 467; 798 | 35; 41 | 0.6; 3.9 | 0.1; 0.8 | 0; 0 |
| start bridge 177 | delivery | 1,785,418 | 40; 53 | 475; 1,080 | 33; 49 | 0.3; 3.3 | 0.1; 0.9 | 0; 0 |
| pause bridge 171 | delivery | 1,474,009 | 57; 99 | 482; 1,338 | 34; 81 | 4.1; 173 | 0.1; 0.8 | 0.0; 1.3 |
| resume bridge 171 | delivery | 1,360,391 | 77; 2,067 | 492; 1,496 | 39; 69 | 3.9; 72 | 0.1; 1.5 | 0.1; 10 |
| offline 200000 peers | delivery | 2,800,763 | 48; 604 | 455; 1,251 | 30; 56 | 1.2; 17 | 0.2; 1.6 | 0; 0 |
| online 200000 peers | delivery | 5,701,698 | 254; 4,775 | 554; 2,972 | 68; 186 | 15; 103 | 0.9; 16 | 5.5; 544 |

### What starts and returns waited for, in ms: the mean of all; of the slowest 1%

| phase | request | samples | opening | retrying | connecting | at the door | subscribing | fetching |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | start | 1,000,000 | 288; 653 | 4,840; 11,708 | 301; 1,196 | 3,903; 6,911 | 722; 2,299 | 0; 0 |
| start bridge 177 | return | 1 | 2; 2 | 0; 0 | 3; 3 | 153; 153 | 1; 1 | 0; 0 |
| pause bridge 171 | return | 3 | 5.7; 3 | 0; 0 | 16; 5 | 164; 259 | 0.7; 1 | 0; 0 |
| offline 200000 peers | return | 1 | 40; 40 | 0; 0 | 98; 98 | 313; 313 | 1; 1 | 0; 0 |
| online 200000 peers | return | 200,001 | 617; 2,108 | 553; 3,546 | 101; 1,012 | 1,873; 4,203 | 652; 2,654 | 380; 6,947 |
| whole run | return outside a crowd | 103,865 | 18; 364 | 24; 2,014 | 30; 855 | 213; 1,474 | 40; 937 | 10; 512 |

### Why the last were last

| phase | host | took, s | busy | stolen | other programs | a check, µs | peers or deliveries | MB | waited most | its bridge: busy, stolen | why |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | peers' median | 30.17 | 43% | 8% | 15% | 72 | 3,402 | 0 |  |  |  |
| cold start | peers' last 29 | 31.36 | 62% | 24% | 13% | 74 | 3,402 | 0 |  |  | a slower machine: 17; its bridge's host was full: 27 |
| cold start | peers' last, machine 259 | 56.36 | 92% | 68% | 0% | 72 | 3,402 | 0 | retrying | 177: 79%, 21% | a slower machine |
| cold start | bridges' median | 43.55 | 54% | 9% | 23% | 72 | 5,193 | 0 |  |  |  |
| cold start | bridges' last 19 | 52.41 | 56% | 11% | 23% | 72 | 5,199 | 0 |  |  | a slower machine: 4; waiting for others: 15 |
| cold start | bridges' last, machine 177 | 55.57 | 79% | 21% | 30% | 69 | 5,570 | 0 |  | 177: 79%, 21% | a slower machine |
| calm | peers' median | 11.20 | 59% | 8% | 27% | 73 | 1,407,095 | 1,455 |  |  |  |
| calm | peers' last 29 | 11.60 | 76% | 28% | 20% | 75 | 1,410,870 | 1,460 |  |  | a slower machine: 17; waiting for others: 12 |
| calm | peers' last, machine 259 | 18.50 | 90% | 70% | 0% | 71 | 1,312,778 | 1,353 | at bridges | 127: 50%, 8% | a slower machine |
| kill bridge 177 | peers' median | 2.64 | 56% | 4% | 28% | 72 | 142,151 | 144 |  |  |  |
| kill bridge 177 | peers' last 29 | 3.19 | 77% | 26% | 20% | 73 | 142,387 | 144 |  |  | a fault hit its bridge: 29; a slower machine: 16 |
| kill bridge 177 | peers' last, machine 459 | 4.06 | 94% | 58% | 3% | 71 | 141,864 | 145 | at bridges | 177: 57%, 26% | a slower machine; a fault hit its bridge |
| start bridge 177 | peers' median | 1.73 | 56% | 5% | 28% | 72 | 194,160 | 200 |  |  |  |
| start bridge 177 | peers' last 29 | 2.32 | 69% | 24% | 22% | 70 | 195,532 | 201 |  |  | a fault hit its bridge: 22; a slower machine: 15; waiting for others: 2 |
| start bridge 177 | peers' last, machine 379 | 7.63 | 48% | 1% | 25% | 76 | 194,971 | 201 | at bridges | 177: 89%, 28% | a fault hit its bridge |
| pause bridge 171 | peers' median | 7.40 | 58% | 7% | 26% | 73 | 160,180 | 167 |  |  |  |
| pause bridge 171 | peers' last 29 | 10.46 | 58% | 8% | 25% | 75 | 159,530 | 166 |  |  | a fault hit its bridge: 29; a slower machine: 7 |
| pause bridge 171 | peers' last, machine 302 | 32.87 | 49% | 3% | 25% | 75 | 159,530 | 166 | at bridges | 171: 58%, 19% | a fault hit its bridge |
| resume bridge 171 | peers' median | 25.49 | 60% | 7% | 26% | 72 | 148,017 | 155 |  |  |  |
| resume bridge 171 | peers' last 29 | 31.81 | 61% | 8% | 26% | 75 | 149,020 | 156 |  |  | a fault hit its bridge: 26; a slower machine: 8; waiting for others: 2 |
| resume bridge 171 | peers' last, machine 221 | 37.84 | 89% | 52% | 9% | 80 | 144,070 | 151 | at bridges | 171: 64%, 13% | a slower machine; a fault hit its bridge |
| offline 200000 peers | peers' median | 22.61 | 48% | 7% | 21% | 72 | 304,793 | 314 |  |  |  |
| offline 200000 peers | peers' last 29 | 24.21 | 60% | 20% | 20% | 74 | 305,987 | 315 |  |  | a slower machine: 17; waiting for others: 12 |
| offline 200000 peers | peers' last, machine 259 | 72.91 | 94% | 72% | 0% | 70 | 288,452 | 299 | at bridges | 32: 50%, 10% | a slower machine |
| online 200000 peers | peers' median | 10.49 | 42% | 6% | 19% | 72 | 681 | 79 |  |  |  |
| online 200000 peers | peers' last 29 | 12.44 | 59% | 23% | 16% | 77 | 686 | 79 |  |  | a slower machine: 19; waiting for others: 10 |
| online 200000 peers | peers' last, machine 259 | 58.76 | 95% | 72% | 0% | 70 | 696 | 70 | fetching | 8: 80%, 45% | a slower machine |
| online 200000 peers | bridges' median | 52.01 | 45% | 5% | 23% | 72 | 1,077 | 0 |  |  |  |
| online 200000 peers | bridges' last 19 | 57.94 | 44% | 6% | 22% | 70 | 1,048 | 0 |  |  | a slower machine: 2; waiting for others: 17 |
| online 200000 peers | bridges' last, machine 8 | 58.76 | 80% | 45% | 16% | 73 | 481 | 0 |  | 8: 80%, 45% | a slower machine |

### What had to be done

| phase | posts | deliveries | their MB | peers that entered | their dials | MB that they had missed |
| --- | --- | --- | --- | --- | --- | --- |
| cold start | 0 | 0 | 0 | 1,000,000 | 2,156,139 | 0 |
| calm | 177,199 | 413,853,570 | 427,829 | 0 | 0 | 0 |
| kill bridge 177 | 18,103 | 41,774,235 | 42,258 | 0 | 0 | 0 |
| start bridge 177 | 23,791 | 57,138,515 | 58,695 | 1 | 1 | 0.0 |
| pause bridge 171 | 17,914 | 47,088,132 | 48,969 | 3 | 3 | 0.0 |
| resume bridge 171 | 18,110 | 43,511,151 | 45,532 | 0 | 0 | 0 |
| offline 200000 peers | 48,744 | 89,578,267 | 92,414 | 1 | 1 | 0.0 |
| online 200000 peers | 86,120 | 182,502,454 | 187,525 | 200,001 | 267,483 | 23,284 |

### What all hosts spent, until the last had finished

| phase | hosts | for, s | cores | a check, µs | core-seconds | with no idle core, s | handshakes | writes to peers | syncs | packets out | MB out |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | peers' | 56.36 | 1,470 | 72 | 27,530 | 21 | 0 | 0 | 0 | 161,367,313 | 83,897 |
| cold start | bridges' | 56.36 | 576 | 72 | 14,034 | 28 | 3,089,669 | 36,017,796 | 57,310 | 152,801,766 | 81,304 |
| calm | peers' | 59.00 | 1,470 | 73 | 43,817 | 34 | 0 | 0 | 0 | 457,382,252 | 582,584 |
| calm | bridges' | 59.00 | 576 | 73 | 14,323 | 28 | 209,749 | 55,895,702 | 455,340 | 158,305,581 | 111,648 |
| kill bridge 177 | peers' | 4.06 | 1,470 | 72 | 2,964 | 2.2 | 0 | 0 | 0 | 31,349,586 | 40,122 |
| kill bridge 177 | bridges' | 4.06 | 576 | 72 | 957 | 1.8 | 13,467 | 3,817,184 | 31,838 | 10,886,389 | 6,626 |
| start bridge 177 | peers' | 14.63 | 1,470 | 72 | 10,527 | 7.9 | 0 | 0 | 0 | 112,066,079 | 152,194 |
| start bridge 177 | bridges' | 14.63 | 576 | 72 | 3,403 | 6.4 | 53,050 | 13,154,856 | 112,960 | 37,895,609 | 23,407 |
| pause bridge 171 | peers' | 36.15 | 1,470 | 73 | 25,748 | 20 | 0 | 0 | 0 | 254,753,307 | 341,316 |
| pause bridge 171 | bridges' | 36.15 | 576 | 73 | 9,041 | 17 | 278,000 | 29,579,686 | 261,428 | 94,078,266 | 88,126 |
| resume bridge 171 | peers' | 37.84 | 1,470 | 72 | 27,990 | 22 | 0 | 0 | 0 | 274,645,173 | 386,097 |
| resume bridge 171 | bridges' | 37.84 | 576 | 73 | 10,229 | 20 | 521,693 | 31,918,223 | 270,571 | 103,773,704 | 126,524 |
| offline 200000 peers | peers' | 72.91 | 1,470 | 72 | 41,543 | 32 | 0 | 0 | 0 | 385,121,948 | 445,868 |
| offline 200000 peers | bridges' | 72.91 | 576 | 72 | 16,412 | 31 | 648,123 | 59,064,021 | 346,082 | 181,650,390 | 145,854 |
| online 200000 peers | peers' | 58.76 | 1,470 | 72 | 30,492 | 23 | 0 | 0 | 0 | 273,106,318 | 318,551 |
| online 200000 peers | bridges' | 58.76 | 576 | 72 | 12,884 | 24 | 585,154 | 48,132,776 | 213,057 | 146,065,784 | 118,294 |
