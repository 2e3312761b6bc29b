# Returns and slow machines on real hosts

## The questions

On one machine, a fifth of `commonhall`'s peers are back in 3 s, and four in five in a little over 5 s ([the door](open-door.md)). The rig shows work leaving a slow bridge.
One machine cannot say what a return costs where packets are dear, and it steals no time. Two earlier designs won on one machine, and lost on real ones.

1. **Are both crowds of `commonhall` back in time at a sixty-fourth, across three regions?** That takes 9 machines with 33 cores.
2. **Is anything late in `million` at a thirty-second,** with whatever time the hypervisor steals? That takes 18 machines with 66 cores, which also play two runs of the first question side by side.

## The runs

Three regions are 70 ms apart, and lose 0.3% of their packets each way. There were two sets of machines. The hypervisor stole little from the first, and much from the second. No host was swapped, and no run lost, repeated or misordered a message.
Times are the slowest, in seconds. "Stolen" is for the bridges' hosts, in percent.

### `commonhall`, 15,625 peers, 130 s

Runs of one build played side by side, on separate hosts.

| build; seed | stolen | zone frozen | a fifth is back | four in five | those who stayed | a read | late, beside 14 million | refused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The open door, tokens and the jury (a5bbb3b1); 931 | 5, 26, 5 | 3.4 | 6.3 | 7.7 | 2.8 | 6.8 | 0 | 0 |
| The same; 932 | 4, 7, 3 | 3.9 | 4.4 | 8.2 | 3.0 | 7.2 | 1 | 0 |
| Patient dials and TLS resumption too (7f5d7d96); 931 | 6, 17, 15 | 3.0 | 4.8 | 10.8 | 2.9 | 10.3 | 7 | 0 |
| The same; 932 | 17, 33, 45 | 4.7 | 12.0 | 19.1 | 5.0 | 18.6 | 5,941 | 161 |
| One write for a return's read too (bcb7b515); 931 | 10, 29, 10 | 3.7 | 6.6 | 11.1 | 3.6 | 9.5 | 82 | 0 |
| The same; 932 | 14, 10, 21 | 3.0 | 7.3 | 14.1 | 3.0 | 12.6 | 43 | 0 |

An earlier study had 8.7 and 15.5 s for the two crowds on such hosts, with the lab's old phones. It timed a return that is cut short until a later one was complete, which for the rows above gives 23 to 33 s.
The last four rows are from the second set of machines, so **they do not show what those changes gain or cost.** Stolen time decides more than any of them.

**Both targets are missed.** In the first run a bridge let in 840 to 1,010 callers a second, while it used half of its three cores and its host was 85% busy. The rest goes to the kernel and the tunnels, for packets. Meanwhile it still made about 4,700 writes a second to peers who were in.
In its profile, TLS handshakes are 22% of the 20 s around the crowd, writes 14% and the collector 13%. At that rate 12,500 callers need 4.5 s on three bridges, after a second of round trips. And the seats share the crowd evenly, so the slowest host decides.

The hosts of peers were 80 to 95% busy in that crowd too, since a lab phone is now a whole peer that opens its folder at each return.

### `million`, 31,250 peers, 130 s, on the second set

| build; seed | stolen | killed | frozen | a fifth returns; is back | late, of 29 million | refused |
| --- | --- | --- | --- | --- | --- | --- |
| 0.9.0; 941 | not recorded | 3.3 | 8.5 | 4.7; 11.7 | 3,109 | 0 |
| 0.9.0; 942 | not recorded | 1.8 | 8.6 | 4.1; 11.0 | 4,059 | 34 |
| 7f5d7d96; 941 | 5 to 62 | 2.7 | 11.3 | 3.8; 11.3 | 5,956 | 0 |
| 7f5d7d96; 942 | 8 to 40 | 2.5 | 7.7 | 4.8; 12.8 | 277 | 0 |
| 7f5d7d96; 943 | 4 to 40 | 2.5 | 3.7 | 4.8; 11.2 | 0 | 0 |

A run on the first set was squeezed into 20 s by a wrong flag. Nothing was late in it, and its freeze took 3.5 s.

**The target is missed in two runs of three.** The late deliveries of those two follow the freeze, and a seat on the way of each was starved. So a slow bridge alone is now carried, but not a slow one beside a frozen one.
Peers were moved 11,500 to 18,000 times in a run, against 6,200 and 7,100 with 0.9.0, and each move costs a new standby.

About a sixth to a quarter of the crowd took over 5 s to be back, which is one or two bridges' share. My guess is that those had called a starved bridge, where a Go peer is told to wait, and does. A seat that is found slow still lets its returning peers in. That was not traced.

## What to try next

- Have a seat that is found slow send callers on, before their handshakes.
- Cut the packets of live delivery to phones, which take a third of a host in a crowd by my estimate. That is the work on gateways.
