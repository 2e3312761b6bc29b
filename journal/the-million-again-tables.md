# The lab's tables for the million, again

`shardline-lab report --table` made these from the records of [the second full-size run](the-million-again.md).
Packets and bytes are those of the tunnel's interface, which counts both directions as both out and in.

## When the machines had finished, in seconds

| phase | begins at | hosts | a host's figure | half | 90% | last | the tail |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | -80.45 | 294 peers' | its last peer has caught up | 36.16 | 36.70 | 76.20 | 39.51 |
| cold start | -80.45 | 192 bridges' | its last peer has caught up | 64.71 | 71.81 | 75.26 | 3.45 |
| calm | 0.00 | 294 peers' | its slowest delivery | 210.59 | 210.59 | 352.76 | 142.18 |
| kill bridge 177 | 60.00 | 294 peers' | its slowest delivery | 150.87 | 150.87 | 293.19 | 142.33 |
| start bridge 177 | 66.00 | 294 peers' | its slowest delivery | 147.01 | 147.11 | 287.11 | 140.00 |
| pause bridge 171 | 74.00 | 294 peers' | its slowest delivery | 136.60 | 162.18 | 278.66 | 116.48 |
| resume bridge 171 | 80.00 | 294 peers' | its slowest delivery | 134.47 | 134.67 | 272.80 | 138.13 |
| offline 200000 peers | 86.00 | 294 peers' | its slowest delivery | 114.40 | 124.08 | 265.67 | 141.59 |
| online 200000 peers | 106.00 | 294 peers' | its last peer has caught up | 12.16 | 13.49 | 245.80 | 232.31 |
| online 200000 peers | 106.00 | 192 bridges' | its last peer has caught up | 42.94 | 162.14 | 245.80 | 83.66 |

## What the cores did, up to the 90% point

| phase | hosts | for, s | computing | in the kernel | other programs | the lab | stolen | waiting for the disk | idle | of all that, interrupts | a task waited for a core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | peers' | 36.70 | 14% | 8% | 14% | 0% | 17% | 2% | 44% | 4% | 24% |
| cold start | bridges' | 36.70 | 21% | 6% | 24% | 1% | 16% | 0% | 32% | 5% | 43% |
| calm | peers' | 59.00 | 18% | 8% | 24% | 1% | 16% | 0% | 34% | 5% | 39% |
| calm | bridges' | 59.00 | 12% | 5% | 26% | 1% | 15% | 2% | 40% | 6% | 38% |
| kill bridge 177 | peers' | 152.87 | 11% | 4% | 18% | 1% | 15% | 0% | 51% | 4% | 22% |
| kill bridge 177 | bridges' | 152.87 | 10% | 4% | 22% | 1% | 15% | 1% | 48% | 5% | 31% |
| start bridge 177 | peers' | 148.11 | 11% | 4% | 18% | 1% | 15% | 0% | 52% | 4% | 22% |
| start bridge 177 | bridges' | 148.11 | 10% | 4% | 21% | 1% | 15% | 1% | 48% | 5% | 31% |
| pause bridge 171 | peers' | 163.18 | 9% | 4% | 16% | 1% | 15% | 0% | 55% | 4% | 19% |
| pause bridge 171 | bridges' | 163.18 | 9% | 4% | 21% | 1% | 15% | 0% | 50% | 5% | 29% |
| resume bridge 171 | peers' | 137.67 | 10% | 4% | 17% | 1% | 15% | 0% | 54% | 4% | 20% |
| resume bridge 171 | bridges' | 137.67 | 9% | 4% | 21% | 1% | 16% | 0% | 49% | 5% | 30% |
| offline 200000 peers | peers' | 134.19 | 9% | 4% | 16% | 1% | 15% | 0% | 55% | 4% | 19% |
| offline 200000 peers | bridges' | 134.19 | 9% | 4% | 20% | 1% | 15% | 0% | 50% | 5% | 29% |
| online 200000 peers | peers' | 13.49 | 26% | 8% | 27% | 1% | 11% | 0% | 27% | 5% | 44% |
| online 200000 peers | bridges' | 13.49 | 22% | 9% | 29% | 1% | 14% | 1% | 24% | 6% | 51% |

## One host's disk and network in a second, up to the 90% point

| phase | hosts | disk busy | syncing | a sync, ms | packets out; in | MB out; in | resent | handshakes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | peers' | 28% | 0% | 0 | 9,870; 9,848 | 7.0; 7.0 | 86 | 0 |
| cold start | bridges' | 4% | 6% | 10 | 15,488; 15,498 | 11; 2.0 | 77 | 441 |
| calm | peers' | 4% | 0% | 0 | 26,056; 26,041 | 34; 34 | 277 | 0 |
| calm | bridges' | 18% | 25% | 6.5 | 14,425; 14,425 | 13; 2.9 | 312 | 26 |
| kill bridge 177 | peers' | 4% | 0% | 0 | 15,561; 15,528 | 16; 16 | 101 | 0 |
| kill bridge 177 | bridges' | 7% | 11% | 5.7 | 12,424; 12,424 | 7.5; 2.0 | 176 | 36 |
| start bridge 177 | peers' | 4% | 0% | 0 | 15,033; 15,001 | 16; 15 | 98 | 0 |
| start bridge 177 | bridges' | 7% | 11% | 5.7 | 12,344; 12,344 | 7.3; 1.9 | 170 | 37 |
| pause bridge 171 | peers' | 4% | 0% | 0 | 13,261; 13,232 | 12; 12 | 83 | 0 |
| pause bridge 171 | bridges' | 6% | 9% | 5.8 | 12,012; 12,012 | 6.3; 1.8 | 155 | 34 |
| resume bridge 171 | peers' | 4% | 0% | 0 | 13,626; 13,596 | 13; 13 | 86 | 0 |
| resume bridge 171 | bridges' | 6% | 10% | 5.9 | 12,109; 12,109 | 6.8; 1.8 | 156 | 37 |
| offline 200000 peers | peers' | 4% | 0% | 0 | 12,869; 12,840 | 12; 12 | 81 | 0 |
| offline 200000 peers | bridges' | 6% | 9% | 5.8 | 11,978; 11,978 | 6.5; 1.7 | 151 | 36 |
| online 200000 peers | peers' | 3% | 0% | 0 | 28,899; 28,868 | 51; 51 | 319 | 0 |
| online 200000 peers | bridges' | 14% | 29% | 7.7 | 17,161; 17,161 | 35; 4.3 | 275 | 175 |

## Single requests, in ms

| phase | request | count | typical | slowest 1% | slowest |
| --- | --- | --- | --- | --- | --- |
| cold start | start | 997,998 | 10,748 | 29,884 | 75,256 |
| calm | ack | 175,452 | 68 | 1,901 | 115,243 |
| calm | ack, from the ID on | 175,452 | 37 | 1,114 | 60,297 |
| calm | delivery | 411,983,023 | 590 | 6,291 | 352,761 |
| calm | delivery, 10+ members | 4,273,338 | 80 | 6,554 | 341,524 |
| calm | delivery, 100+ members | 17,275,465 | 516 | 7,209 | 344,407 |
| calm | delivery, 1000+ members | 59,149,605 | 541 | 7,209 | 338,365 |
| calm | delivery, 10000+ members | 189,840,123 | 541 | 6,291 | 352,761 |
| calm | delivery, 100000+ members | 141,444,492 | 557 | 4,719 | 345,674 |
| kill bridge 177 | return | 1 | 121 | 121 | 121 |
| kill bridge 177 | ack | 17,990 | 55 | 1,507 | 151,794 |
| kill bridge 177 | ack, from the ID on | 17,990 | 29 | 639 | 48,782 |
| kill bridge 177 | delivery | 38,762,102 | 655 | 6,816 | 293,194 |
| start bridge 177 | ack | 24,021 | 54 | 5,243 | 148,595 |
| start bridge 177 | ack, from the ID on | 24,021 | 29 | 688 | 50,587 |
| start bridge 177 | delivery | 55,574,249 | 590 | 11,534 | 287,108 |
| pause bridge 171 | return | 2 | 96 | 321 | 321 |
| pause bridge 171 | ack | 18,028 | 65 | 3,932 | 40,273 |
| pause bridge 171 | ack, from the ID on | 18,028 | 36 | 983 | 95,239 |
| pause bridge 171 | delivery | 43,560,217 | 655 | 25,166 | 278,663 |
| resume bridge 171 | ack | 18,005 | 80 | 1,016 | 29,070 |
| resume bridge 171 | ack, from the ID on | 18,005 | 43 | 623 | 104,005 |
| resume bridge 171 | delivery | 40,363,185 | 655 | 2,097 | 272,803 |
| offline 200000 peers | return | 2 | 737 | 1,382 | 1,382 |
| offline 200000 peers | ack | 48,801 | 58 | 803 | 47,418 |
| offline 200000 peers | ack, from the ID on | 48,801 | 34 | 393 | 95,364 |
| offline 200000 peers | delivery | 92,024,786 | 524 | 1,573 | 265,665 |
| online 200000 peers | return | 199,438 | 4,325 | 11,796 | 245,805 |
| online 200000 peers | ack | 86,473 | 123 | 3,867 | 96,820 |
| online 200000 peers | ack, from the ID on | 86,473 | 70 | 1,147 | 104,473 |
| online 200000 peers | delivery | 189,812,882 | 655 | 5,243 | 246,200 |
| whole run | ack | 388,770 | 72 | 2,818 | 151,794 |
| whole run | delivery, 10+ members | 9,140,717 | 80 | 5,112 | 341,524 |
| whole run | delivery, 100+ members | 36,683,004 | 524 | 5,767 | 344,407 |
| whole run | delivery, 1000+ members | 124,513,555 | 557 | 5,374 | 338,365 |
| whole run | delivery, 10000+ members | 403,702,680 | 557 | 5,636 | 352,761 |
| whole run | delivery, 100000+ members | 298,040,488 | 606 | 5,374 | 345,674 |
| whole run | return outside a crowd | 103,336 | 246 | 5,112 | 336,287 |

## What deliveries waited for, in ms: the mean of all; of the slowest 1%

| phase | request | samples | to the home | at bridges | among relays | in repair | at the reader | untraced |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | delivery | 12,875,633 | 195; 13,824 | 524; 4,180 | 53; 25 | 5.8; 6.4 | 1.0; 67 | 274; 27,366 |
| calm | delivery, 10+ members | 133,214 | 217; 17,120 | 261; 12,061 | 1.6; 1.8 | 0.3; 0.0 | 0.3; 6.9 | 127; 12,706 |
| calm | delivery, 100+ members | 540,162 | 252; 19,052 | 648; 14,620 | 5.7; 5.1 | 1.5; 0.6 | 1.1; 31 | 109; 10,874 |
| calm | delivery, 1000+ members | 1,850,059 | 230; 16,825 | 575; 7,040 | 28; 16 | 4.2; 1.5 | 1.1; 60 | 206; 20,565 |
| calm | delivery, 10000+ members | 5,931,581 | 240; 18,747 | 520; 2,891 | 55; 23 | 6.0; 5.9 | 0.9; 54 | 282; 28,113 |
| calm | delivery, 100000+ members | 4,420,617 | 113; 5,110 | 500; 3,279 | 68; 39 | 6.9; 12 | 1.3; 93 | 317; 31,681 |
| kill bridge 177 | delivery | 1,209,892 | 161; 5,072 | 550; 2,276 | 40; 29 | 2.1; 3.2 | 1.6; 120 | 220; 21,967 |
| start bridge 177 | delivery | 1,735,913 | 200; 10,041 | 498; 1,506 | 42; 22 | 1.7; 2.1 | 1.6; 44 | 187; 17,567 |
| pause bridge 171 | delivery | 1,364,616 | 394; 20,578 | 555; 426 | 47; 49 | 8.1; 5.5 | 2.6; 43 | 168; 13,810 |
| resume bridge 171 | delivery | 1,261,243 | 81; 1,409 | 520; 1,365 | 50; 52 | 3.6; 70 | 2.1; 173 | 110; 11,002 |
| offline 200000 peers | delivery | 2,873,457 | 81; 3,102 | 459; 976 | 36; 47 | 2.0; 17 | 0.8; 59 | 76; 7,627 |
| online 200000 peers | delivery | 5,929,870 | 347; 12,076 | 566; 2,409 | 65; 112 | 8.9; 32 | 0.8; 12 | 68; 6,764 |

## What starts and returns waited for, in ms: the mean of all; of the slowest 1%

| phase | request | samples | opening | retrying | connecting | at the door | subscribing | fetching |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | start | 997,998 | 345; 725 | 5,717; 16,996 | 482; 2,010 | 4,229; 7,070 | 875; 4,347 | 0; 0 |
| kill bridge 177 | return | 1 | 4; 4 | 0; 0 | 1; 1 | 115; 115 | 0; 0 | 0; 0 |
| pause bridge 171 | return | 2 | 14; 24 | 0; 0 | 12; 22 | 176; 263 | 0.5; 1 | 5; 10 |
| offline 200000 peers | return | 2 | 96; 51 | 0; 0 | 128; 151 | 756; 1,031 | 74; 148 | 0; 0 |
| online 200000 peers | return | 199,438 | 657; 1,116 | 804; 16,373 | 100; 524 | 1,948; 3,760 | 796; 3,211 | 383; 3,398 |
| whole run | return outside a crowd | 103,292 | 24; 200 | 218; 20,583 | 45; 1,048 | 281; 1,692 | 84; 2,526 | 43; 3,223 |

## Why the last were last

| phase | host | took, s | busy | stolen | other programs | a check, µs | peers or deliveries | MB | waited most | its bridge: busy, stolen | why |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | peers' median | 36.16 | 43% | 13% | 14% | 74 | 3,402 | 0 |  |  |  |
| cold start | peers' last 29 | 36.83 | 52% | 25% | 13% | 75 | 3,402 | 0 |  |  | a slower machine: 14; waiting for others: 15 |
| cold start | peers' last, machine 217 | 76.20 | 92% | 63% | 0% | 74 | 3,402 | 0 | retrying | 27: 43%, 6% | a slower machine |
| cold start | bridges' median | 64.71 | 54% | 12% | 22% | 74 | 5,143 | 0 |  |  |  |
| cold start | bridges' last 19 | 73.57 | 52% | 8% | 22% | 74 | 5,096 | 0 |  |  | a slower machine: 1; more work: 2; waiting for others: 17 |
| cold start | bridges' last, machine 27 | 75.26 | 43% | 6% | 21% | 73 | 5,039 | 0 |  | 27: 43%, 6% | waiting for others |
| calm | peers' median | 210.59 | 65% | 12% | 26% | 74 | 1,406,647 | 1,444 |  |  |  |
| calm | peers' last 29 | 210.69 | 65% | 14% | 26% | 75 | 1,400,417 | 1,441 |  |  | a slower machine: 7; waiting for others: 22 |
| calm | peers' last, machine 466 | 352.76 | 92% | 59% | 5% | 68 | 250,548 | 256 | untraced | 69: 81%, 32% | a slower machine |
| kill bridge 177 | peers' median | 150.87 | 40% | 13% | 16% | 74 | 132,384 | 138 |  |  |  |
| kill bridge 177 | peers' last 29 | 154.88 | 43% | 15% | 16% | 75 | 132,531 | 139 |  |  | a fault hit its bridge: 11; a slower machine: 9; waiting for others: 15 |
| kill bridge 177 | peers' last, machine 466 | 293.19 | 92% | 54% | 8% | 71 | 17,653 | 18 | untraced | 177: 53%, 11% | a slower machine; a fault hit its bridge |
| start bridge 177 | peers' median | 147.01 | 40% | 13% | 16% | 74 | 189,544 | 197 |  |  |  |
| start bridge 177 | peers' last 29 | 147.21 | 40% | 14% | 15% | 74 | 189,261 | 196 |  |  | a fault hit its bridge: 28; a slower machine: 8 |
| start bridge 177 | peers' last, machine 466 | 287.11 | 92% | 54% | 8% | 71 | 24,791 | 25 | untraced | 176: 68%, 45% | a slower machine |
| pause bridge 171 | peers' median | 136.60 | 39% | 13% | 15% | 74 | 148,754 | 153 |  |  |  |
| pause bridge 171 | peers' last 29 | 162.18 | 40% | 14% | 16% | 74 | 148,618 | 153 |  |  | a slower machine: 3; waiting for others: 26 |
| pause bridge 171 | peers' last, machine 466 | 278.66 | 92% | 54% | 9% | 71 | 18,746 | 19 | untraced | 31: 57%, 28% | a slower machine |
| resume bridge 171 | peers' median | 134.47 | 38% | 13% | 15% | 74 | 137,750 | 140 |  |  |  |
| resume bridge 171 | peers' last 29 | 134.67 | 44% | 18% | 15% | 75 | 137,698 | 141 |  |  | a fault hit its bridge: 4; a slower machine: 11; waiting for others: 14 |
| resume bridge 171 | peers' last, machine 466 | 272.80 | 92% | 54% | 9% | 71 | 15,213 | 15 | untraced | 69: 73%, 44% | a slower machine |
| offline 200000 peers | peers' median | 114.40 | 38% | 13% | 15% | 74 | 313,588 | 318 |  |  |  |
| offline 200000 peers | peers' last 29 | 124.08 | 38% | 15% | 15% | 74 | 310,702 | 316 |  |  | a slower machine: 6; waiting for others: 23 |
| offline 200000 peers | peers' last, machine 466 | 265.67 | 92% | 54% | 9% | 71 | 38,228 | 39 | untraced | 120: 56%, 11% | a slower machine |
| online 200000 peers | peers' median | 12.16 | 36% | 13% | 14% | 74 | 681 | 83 |  |  |  |
| online 200000 peers | peers' last 29 | 14.15 | 53% | 28% | 12% | 76 | 681 | 85 |  |  | a slower machine: 18; its bridge's host was full: 10; waiting for others: 7 |
| online 200000 peers | peers' last, machine 466 | 245.80 | 92% | 54% | 9% | 71 | 124 | 68 | retrying | 32: 52%, 16% | a slower machine |
| online 200000 peers | bridges' median | 42.94 | 44% | 11% | 19% | 75 | 1,050 | 0 |  |  |  |
| online 200000 peers | bridges' last 19 | 211.53 | 55% | 21% | 20% | 75 | 837 | 0 |  |  | a slower machine: 9; waiting for others: 10 |
| online 200000 peers | bridges' last, machine 32 | 245.80 | 52% | 16% | 22% | 71 | 862 | 0 |  | 32: 52%, 16% | waiting for others |

## What had to be done

| phase | posts | deliveries | their MB | peers that entered | their dials | MB that they had missed |
| --- | --- | --- | --- | --- | --- | --- |
| cold start | 0 | 0 | 0 | 997,998 | 2,191,365 | 0 |
| calm | 175,452 | 411,983,023 | 423,010 | 0 | 0 | 0 |
| kill bridge 177 | 17,990 | 38,762,102 | 40,386 | 1 | 1 | 0 |
| start bridge 177 | 24,021 | 55,574,249 | 57,806 | 0 | 0 | 0 |
| pause bridge 171 | 18,028 | 43,560,217 | 44,834 | 2 | 2 | 0.0 |
| resume bridge 171 | 18,005 | 40,363,185 | 40,935 | 0 | 0 | 0 |
| offline 200000 peers | 48,801 | 92,024,786 | 93,446 | 2 | 2 | 0.0 |
| online 200000 peers | 86,473 | 189,812,882 | 195,947 | 199,438 | 302,250 | 24,569 |

## What all hosts spent, until the last had finished

| phase | hosts | for, s | cores | a check, µs | core-seconds | with no idle core, s | handshakes | writes to peers | syncs | packets out | MB out |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start | peers' | 76.20 | 1,470 | 74 | 32,437 | 27 | 0 | 0 | 0 | 194,042,921 | 85,127 |
| cold start | bridges' | 76.20 | 576 | 74 | 17,470 | 36 | 3,215,749 | 49,367,686 | 79,096 | 192,351,332 | 83,094 |
| calm | peers' | 59.00 | 1,470 | 74 | 43,902 | 35 | 0 | 0 | 0 | 451,971,892 | 597,532 |
| calm | bridges' | 59.00 | 576 | 75 | 14,845 | 30 | 298,508 | 58,162,508 | 440,121 | 163,405,017 | 141,856 |
| kill bridge 177 | peers' | 293.19 | 1,470 | 74 | 109,067 | 93 | 0 | 0 | 0 | 937,472,309 | 757,721 |
| kill bridge 177 | bridges' | 293.19 | 576 | 74 | 51,613 | 113 | 1,340,966 | 206,637,388 | 677,131 | 609,794,581 | 243,884 |
| start bridge 177 | peers' | 287.11 | 1,470 | 74 | 104,646 | 90 | 0 | 0 | 0 | 890,369,710 | 699,510 |
| start bridge 177 | bridges' | 287.11 | 576 | 74 | 50,162 | 110 | 1,318,623 | 201,030,302 | 631,872 | 593,625,810 | 232,091 |
| pause bridge 171 | peers' | 278.66 | 1,470 | 74 | 98,777 | 85 | 0 | 0 | 0 | 828,616,660 | 619,859 |
| pause bridge 171 | bridges' | 278.66 | 576 | 74 | 48,195 | 106 | 1,280,700 | 193,609,755 | 570,588 | 572,096,130 | 216,699 |
| resume bridge 171 | peers' | 272.80 | 1,470 | 74 | 94,278 | 81 | 0 | 0 | 0 | 780,627,934 | 557,182 |
| resume bridge 171 | bridges' | 272.80 | 576 | 74 | 46,638 | 103 | 1,232,353 | 187,847,419 | 525,600 | 555,437,781 | 203,625 |
| offline 200000 peers | peers' | 265.67 | 1,470 | 74 | 89,716 | 77 | 0 | 0 | 0 | 732,094,768 | 496,486 |
| offline 200000 peers | bridges' | 265.67 | 576 | 74 | 45,062 | 99 | 1,180,221 | 182,194,097 | 480,292 | 538,821,113 | 190,336 |
| online 200000 peers | peers' | 245.80 | 1,470 | 74 | 76,828 | 66 | 0 | 0 | 0 | 605,644,638 | 362,198 |
| online 200000 peers | bridges' | 245.80 | 576 | 75 | 40,492 | 90 | 1,075,254 | 166,935,466 | 346,334 | 490,056,653 | 157,234 |
