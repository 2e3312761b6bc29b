# A fault during overload

## The problem

The audit's `overload-faults` offers 24 MB/s to disks that take 5, freezes one leader for 7 s, and then kills another. Nothing was lost, but on
most seeds the slowest delivery took over 5 s, and up to 9.1. Elections took at most 1.5 s of that. I had guessed at the causes from the acks alone
and tuned the window to a follower, which helped and did not suffice ([timers](election-timers.md#slow-disks)).

Logging each leader's queue, ceiling, intake and followers' lag ten times a second showed three causes in one run.

| seen | mended by |
| --- | --- |
| A new leader took 2.7 to 5.1 MB in its first tenth of a second, under no ceiling. That burst then set the load which it took for safe, at twice the true one. | Every envelope carries the leader's ceiling, and its successor starts there. |
| The thawed bridge stayed 5 to 8 MB behind, since the other two set the pace and its disk was as slow as theirs. After the kill, every commit waited 8 s for it. | While the ceiling is in force, a trailing follower counts as strain. |
| With those two mended, 5.8 MB of one shard's intake after the election was in doubt. Flooders had put 25 posts a second into the frozen leader, of which it would have saved 4, and now none could be refused. | A peer that a home has lately paused keeps only 0.4 s of saving unsettled there. |

| slowest delivery, one run each | seed 45 | 41 | 42 | 24 |
| --- | --- | --- | --- | --- |
| Before (7b9cc5a) | 8.4 s | | 4.4 s | |
| The first two (8ee3a16) | 2.5 s | 5.08 s | | |
| All three (acf48c7) | | 2.5 s | 2.4 s | 3.2 s |

With all three, the slowest in either fault was 2.0 s. The maxima above come from the flood's first second, when each shard lets in the 2 MiB
that an ordinary burst needs.

## Options that I did not build

- **Count any lagging follower as strain.** One slow disk would then have ordinary senders refused. So it counts only in a shard that is
  already overloaded, for 20 s at most and while it makes progress, or a stuck disk would hold the ceiling at its floor for good.
- **Count a follower that is out of touch,** since it will have to catch up. A bridge can be dead for hours.
- **Start every new leader under a ceiling.** It needs nothing on the wire, but refuses a burst of 1,000 that meets an election.
- **Save light users ahead of floods in doubt.** The floods' posts would be the late ones instead.
- **Answer `/readyz` with 503 while a seat trails.** The audit would have put off its kill, and nothing would have become faster.

## A follower that keeps falling behind

Each time that it trailed counted as fresh strain, and so kept the ceiling in force for the next. In the group's simulation, with a disk that
was slow one second in three, one report of backlog left a user of 15 posts a second with 86 of about 150 refused a minute later. Room is now made
for 20 s from the first trailing after an overload, and none of them is refused. The 20 s for one seat's lag stay too: without them each new overload would make room
again for a seat that is simply slow.

## What is left

A fault in the flood's first second meets no ceiling and no pause. With the audit's freeze moved to 0.1 and 0.9 s after the flood began, and a
kill at 0.6 s, the slowest deliveries were 3.3, 4.5 and 2.8 s (one run each).

On real machines with disks capped at 4 MiB/s, the peer's bound lapsed: all the disks stalled for 2 s, so no refusal renewed it. One flooder then
had 1,030 sends in doubt when the leader froze, more than its ration, and the slowest took 11.3 s. The bound now returns whenever a home that
paused the peer in the last 30 s saves nothing.

After that overload, polite channels were still refused for 13 to 17 s: the ceiling crept up, and each refusal put off its lifting. It now doubles each
second while sends wait under 50 ms. [Later](capped-disks.md) that became 50 ms over the quickest wait, and every seat came to remember a strain from
subscribers.
