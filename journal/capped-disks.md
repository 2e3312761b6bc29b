# Overload on capped disks

## The problem

On real disks capped at 4 MiB/s and offered 12 times what they save, phones' posts took up to 39.6 s, two Go posts took 5.02 s at a freeze, and a
killed bridge had not started after 21 s. I had put the first down to refused posts that the client repeats, and `overload-faults` showed none of it.

Listing the record's acks second by second showed why. For 19 s at a time every commit took 1 to 2 s, although admission was at its floor and saved
under 200 posts a second. That is one 64 MiB memtable at 4 MiB/s. The audit's slow disk gave each file the whole rate, so a flush cost the log nothing.
With one queue for all files, and four trips through it for a sync, `capped-disks` gave the same pattern. The four is fitted to the record, not measured
on the device.

## What each step gave

One run each on seed 1, on ten cores of a busy machine.

| step | slowest timed delivery | the longest that a phone held a post |
| --- | --- | --- |
| Before | 33.7 s, and a send that hung; Go posts 6.0 s | not recorded |
| The TypeScript client tells of every wait, and keeps four posts in flight | 4.7 s, but for the checker's fault below; a send still hung | 55.6 s |
| Tables are synced in pieces | 6.1 s; a flood 5.1 s | 16.0 s |
| A wait of 0.4 s refuses floods under a ceiling; hedges skip a frozen standby | 2.8 s | 10.8 s |

Seeds 2 to 7 then gave 2.7, 3.0, 3.8, 2.5, 3.4 and 2.8 s, and holds of up to 15 to 23 s.

## The phones

The slowest were bursts of 100 posts under a ceiling of six a second, which the user's other devices shared. Floods got no more than that. But 150 others,
in all twelve channels, took over 5 s too. Slow answers had shut the client's window to one post for all channels, so at 1.4 s an ack it saved 0.7 a second,
and a post in line was neither attempted nor reported. After a refusal only the refused post became `waiting`, and a backoff of up to 1 s was added to each hint.

| option | |
| --- | --- |
| Fail a refused post, as Go does | Every app would write the same retry loop, and lose the order across restarts. |
| Excuse phones during an overload | A post that was accepted and then late would pass. |
| Claim `in_doubt` for restored and repeated posts | A returning crowd could not be refused. |
| **Go on repeating, tell the app, and time a post from its last wait** | The app must be told within 5 s, and a post that a leader had taken keeps its first time. |

My first check wanted the message's time after the wait's end. A leader reads its clock before it takes a batch, so five posts failed by a few milliseconds. It allows 100 ms.

Running `bench:crowd` for this found an older fault. With 1,500 senders and one core, quick hedges had raised the attempts a post from 1.7 to between 6.5 and 9.4.
A backlog from a time offline now gets none: 2.6, 1.9 and 4.8, on a machine whose load swung widely. Also taking a pause for a slow answer gave 1.4, 1.9 and 3.3,
which that noise does not tell apart, so I left it out.

## The flush

Resting between pieces, or taking turns with the log under a lock, would starve the flush under a flood until Pebble stopped all writes. So a piece is as large as what
the log wrote meanwhile. On a quick disk nothing changes: `SaveFlatOut` gave 46,700, 44,100 and 47,900 a second before, and 43,400, 45,600 and 46,200 after.

## The queue

Each shard let 2 MiB or 1 s stand. A bridge has three seats on one disk, logs each byte twice and flushes it again, so that was up to 3 s once a flush began. A fixed 0.4 s
would hold a far shard at the floor for good, so it counts from the quickest recent wait. That replaced the rule for 10 s after a strain.

## The start

I had guessed at the flush of the replayed memtable, which was 11 s of 34. The rest was a compaction that this flush set off, and that Pebble's `Open` waits for.
Opening first with compactions off did not help, since every open flushes. A scheduler that grants nothing until then did: 11, 24, 11 and 22 s on seeds 4 to 7, against 34 and 47 s before. A smaller memtable would
shorten what is left, at the price of more compactions on every disk; I did not try it.

## What is left

- A post that is sent just after a leader freezes can miss the new one by a hedge, which is 1.5 s under overload. The bridge could answer such attempts as soon as it hears of the new term.
- The first second of a flood still meets no ceiling, and takes up to 3 s.
- While a thawed seat catches up, ordinary users share the floor with the floods.
