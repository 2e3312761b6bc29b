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
| Go on repeating, tell the app, and time a post from its last wait | I chose this first, and it was wrong: it loosened the check to fit the product. |
| **Go on repeating, tell the app, and do not hold ordinary users back** | See [below](#the-strict-check-again). |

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

## The strict check again

With a phone's post timed from its first send, seed 1 had 114 late posts, of up to 12 s. All belonged to the bursts of 100 that two phones took up after a crash.

| held by | posts |
| --- | --- |
| The leader's ceiling on the channel or the user | 42 |
| The client's own window | 66 |
| Both | 6 |

No bridge's queue refused a phone. Ordinary users saved 156 posts a second, of 1,040 in all, so the disks had room for them six times over. The ceiling reached its floor
with under 100 KB waiting, because commits took 1 to 2 s however little was let in. A user with three devices needs about 12 units of load in a shard, and the floor is 8.

| option | |
| --- | --- |
| A higher floor | Floods get it too. The 32 floods of `overload` would then be over what the disks take, and a burst would still take 4 s. Not built. |
| Rank users by what they ask for | A Go peer refuses for its home, so the leader sees little of a flood. Not built. |
| A token bucket for each user | A flood gets its refill, and every new leader gives each flood a whole burst. Not built. |
| **A bucket that does not refill while its user is refused, under a share of one pool** | Floods keep the floor, and the pool bounds what all can add. |

The client had taken the disks' time for a queue of its own making. An ack now says how long the post was in the log, and the window widens by that. A bridge also answers the attempts that
went to a frozen leader once it knows the next, and the posts behind a repeat no longer wait for its ack. I made these changes together, so their shares are not known.
Seeds 1 to 3 then gave 3.1, 3.3 and 3.0 s, and no leader refused an ordinary post. Floods saved 62,300 posts on seed 1, against 61,900.

What went wrong on the way:

- 300 phones against bridges on one core widened their windows too, and made 1.3 to 1.4 attempts a post against 1.1. Ignoring waits of under 300 ms did not help: 1.4 to 1.5.
  The leader now keeps the time back while modest users post over 1 MiB a second, which gave 1.14, 1.25 and 1.17 against 1.08, 1.16 and 1.13.
- `TestAnElectionDoesNotLetAFloodInAfresh` failed, and rightly: the allowance also opened a channel that had swamped its subscribers. There is none after such a strain.

- In `phones-flooded`, phones were refused on two seeds of three, and took up to 3.9 s. A test of the gate showed a burst of 20 being taken for one of the floods that had swamped the channel.
  Lightness in a channel now looks at the allowance too, and five new seeds had no refusal.

The slowest deliveries on seeds 211 to 215, which I had not tuned on:

| scenario | |
| --- | --- |
| `capped-disks` | 2.7, 3.1, **5.7**, 4.5, 3.2 s |
| `phones-flooded` | 1.1 s at most |
| `overload-faults` | 3.2 to 3.4 s |

Seed 213 failed for one post. In the floods' first seconds a shard refused everyone, and its third hint, of 3.3 s, came just before the queue cleared.
A user who has most of its allowance now gets a hint of 0.25 to 0.5 s there. That state arose in one run of eleven, so only a test of the gate shows the change.

## What a second reading found

| fault | mend |
| --- | --- |
| Floods of small posts stay within their allowances, so they counted as light, and a person in their channel was refused with them. | They get 1.5 times the channel's ceiling, and the surely light twice. At 1.25 the burst of 20 was refused again. |
| Short hints were paid from the pool, so 1,000 refusals emptied it and a burst a second later was refused at its 32nd post. | They have a pool of their own. |
| Each stalled channel sent a whole window behind its scout: 215 posts for 40 channels, against 76 before scouts. | They share one: 81. |
| A backlog from a time offline began with the last ack's stretch: 105 posts against 12. | The stretch ends with the link. |
| The simulator answered no lost attempt. | It drives `feed.Attempts`, as a bridge does. |

In a model of one queue, the pool costs its size in waiting. With 32 floods under an inherited ceiling the longest wait went from 0.8 to 1.9 s on a disk
that saves 1 MiB a second, from 1.8 to 4.0 s at half that, and did not rise at 4 MiB. A crowd of 50,000 light users in 5,000 channels meets no ceiling with or
without it, and at 30,000 posts a second its first 0.4 s waited 4.4 s at 4 MiB a second and 17 s at 1 MiB.

## What is left

- The first second of a flood still meets no ceiling, and takes up to 3 s. If 2 MiB wait for 2 s, phones are refused with everyone else until that clears.
- A new leader has no accounts, so floods get an allowance from it, within the pool.
- After a strain from subscribers a phone's burst still meets the ceiling, and can be late if that is at its floor.
- Commits of 1 to 2 s with almost nothing waiting come from the disk's flushes and compactions. A burst after a restart needs two of them.

## A new client in an election

The audit's seed 213 then failed at 5.87 s. A phone restarted with 101 posts just after their leader froze. It had had no answer that could widen its window,
so three posts went first and the rest 2.2 s later. I first meant to send the rest after any silence of 0.9 s, but a queue before the log looks the same, and
a returning crowd must hold back there. An `UNKNOWN` answer is particular to an election, so only that lets 256 KB follow a scout. Waiting for a hedge before that
sent every post twice, since the first round's answer then disowned the second round. Without an election such a client still needs two answers.

## Flushes and starts, as built

Pebble flushes up to 64 MiB at a time, on all three seats at about the same moment. For 30 s after a sync of its log has taken 100 ms,
flushes and compactions sync their tables piece by piece, so the log waits behind at most one piece of each. A piece is 128 KiB, or
what the log has written since the last piece if that is more, so that flushes keep up.

At its start a bridge replays and flushes what its last run left only in Pebble's log. It does not wait for compactions. In the audit's
`capped-disks`, at 4 MiB/s, a start takes 11 to 24 s. After a power loss the log is no longer cached, so reading it takes disk time too.
