# When all the clocks are wrong

## The problem

One time server feeds all three seats. In a test it was a year ahead for 2 s, and all three deleted a message that was seconds old, under 30 days' retention.
A step of a day left group time a day ahead through restarts and a force, and grants are judged by it.

No seat can tell a bad time server from a host that has slept, or a wrong clock at the start from a long outage. So each use of time has to choose which mistake it can afford.

## Options

| option | a year ahead for 2 s | a host that slept for 8 hours | |
| --- | --- | --- | --- |
| Follow at once, as before | Loses everything | Right at once | |
| Never leap, and run at twice the speed | Harmless | Fresh grants are denied for 8 hours | Kept for retention alone. |
| Leap after a fixed wait | Harmless, but a server that is wrong for a minute is not | Right after the wait | Kept for grants, which can come back. |
| Leap after a wait that grows with the step | Harmless for 9 hours | Right after 39 s | Kept for IDs. |
| Let a force turn group time back | | | Not built: IDs would no longer ascend in a channel. |

The figures follow from the rules, and `TestWrongClocksAndOutages` checks them on a made-up clock.

Once IDs are stamped ahead, they stay ahead: group time runs at half speed until the clocks catch up. Retention by stamps would then keep messages
a year too long. But half speed is exact, so a message is due when group time has gone on by half the retention. The log carries the stamp since which that has held.

## What it costs

After all three seats were down, retention is late by the length of the outage, since it cannot prove that the time has passed. Turning retention off and on again makes it trust the clocks.

## Wrong guesses

I expected clocks that are behind to delete nothing early. Messages that are stamped meanwhile look older than they are, by up to half the time for which the clocks were wrong.

Group time first waited the same 10 s before it slowed down. An older test showed that this changed a behaviour for no gain: slowing down is harmless, so it begins at once.

Giving a confirmation two times broke the bridges for five minutes on main. One caller rebuilt a confirmation from its public fields, and so had a group time of zero.

Twice the speed did expire messages early, also with no wrong clock. [What replaced it](bugs/core-posts-after-sleep-expire-early.md) never does.

## Asking the other bridges

Two seats whose clocks stayed ahead still gave messages wrong times ([K9](bugs/K9.md)). The seats cannot tell that from an outage that the third has missed, but the network has more clocks.

| option | |
| --- | --- |
| Take the other bridges' clocks only at a cold start, with their marks | Not enough. The two seats then look like a step, which the leader follows after 39 s for a night. |
| Use the median of the homes' times, which each bridge has already | Those are shards' times and not bridges' clocks, and after a power cut there are none. |
| Have all bridges tell each other their clocks all the time | 36,000 pairs at 192 bridges, for a rare fault. |
| Poll at a start, and every 10 s while the seats' clocks differ from the time so far | Built. A sound network that runs asks nobody. |

With an even number of clocks the two in the middle can differ. A running shard takes the one that is nearer to its time. One that starts takes the earlier, since only that mistake can be made up, unless it is over 30 s behind the log.

A wrong guess: only posts need wait for the poll. A leader that was cleared without a cold start confirmed reads meanwhile, and grants were judged by a time 8 hours ahead. It now confirms none until the poll has ended, for 2 s at most.
