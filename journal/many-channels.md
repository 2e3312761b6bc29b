# A shard with millions of channels

> **Replaced.** This describes [the unreleased work](unreleased-work.md). The product has the paged comparison of the releases instead.

## The problem

Direct messages make a channel for each pair of users, and a channel's head is kept for ever. With 700,000 channels and `--memory 512MiB`, one restart took all three bridges to 787–876 MiB.
The seats compare their heads after a start, and each held every channel's mark several times. A refill and a mending held them too, on both ends, although few channels had changed.

## Comparing

| option | verdict |
| --- | --- |
| One stream of all marks, merged in order | Not built. It would send about 650 MB for each pair of seats every hour at five million channels, and hold both stores still meanwhile. |
| A running digest that each entry updates | Not built. It would not notice a head that the disk has lost, which is what the comparison is for. |
| Pages of 32,768 channels, each first by its digest | Chosen. Equal seats exchange 32 bytes a page. |

Each page is compared as of the asker's latest stamp. Before, one stamp served for both other seats, and on a saturated bridge so many channels had moved since that finding their old heads took 7% of its time. It now takes 2%.
A seat of 0.8.0 answers with all its marks, as before, so the bound holds once all three are upgraded.

## Refills and mendings

The wire is unchanged, but the marks are sent as they are read, and their receiver keeps only those that differ from its own channels.
For a channel that moves later, the other seat's head is worked out again: it is this seat's own head as of the stamp at which the two were equal.
The sender pings while it looks through the channels, since several such passes in silence could outlast the receiver's 15 s.

## Results

Real bridges with `--memory 512MiB`, one run each. The figures are peak resident MiB.

| channels | before the restart | after it | after a kill, 30 MB of posts and a refill |
| --- | --- | --- | --- |
| 700,000, with only the new comparison | 299–315 | 316 | |
| 5,000,000 | 328–387 | 387 | 387. The refill took 8.4 s. |

## What is left

- A snapshot moves all its heads in one batch, so filling an **empty or forced** seat, or a new following backup, still holds every channel. Mending that needs heads that can be staged, and a point at which they all begin to count. It was not measured at five million.
- A tail merges the channels that have messages after its place, so an export from the start holds about 100 bytes for each, by arithmetic. It no longer holds a whole search for each as well.
- A force's salvage and a recovery hold every channel.
- A refill, each round of a following backup, and the hourly comparison still **read** every channel's head.
