# Standbys by invitation

## The problem

`million` kills a bridge, starts it again after 6 s, and freezes a bridge 8 s after that. On real machines with two-core bridges the freeze took 9.3 to 9.7 s in every run, where 0.7.0 had taken 2.4 s.

**That was probably no regression.** The script froze the leader, and in the quick runs that was the restarted bridge, which had no peers yet: 57 peers moved in one of them, and 266 in the run of 0.7.0. In the slow runs, 6,400 to 8,200 moved.
The lab now passes over the restarted bridge. Three-core bridges then took 7.2 s.

The bridges' counters showed three causes, one after the other:

1. **Many peers had no standby.** The kill had taken 9,500 links. Each seat held its members' standbys back for 10 s, and after that whenever *any* of the three seats was busy. The restarted bridge stood idle for 3 s. Then the seats overran it, and 3,200 callers stood at its door when the freeze came.
2. **Those peers noticed late.** A hint comes over the standby's link. Without one, a peer whose bridge had announced slack waited 3.9 s before it dialled.
3. **The doors were nearly shut.** One bridge let in 60 failovers a second while 394 waited. [That has its own entry](full-processors.md).

## Options for the pace

The rig played the same three faults with 3,600 peers across regions. Its three bridges hold all shards, so one of them ends with 2.5 times its usual peers.
"Quota" is half a core with the rig's usual cost for packets. In "slow writes" each bridge has one core, and a temporary build spent 230 µs in each write, since real bridges were short of their own time and not of packets.
Each figure is one run on a machine whose speed varied by a third, and all rows but the first have the door's new pace and the warnings too.

| design | quota | slow writes | urgent dials |
| --- | --- | --- | --- |
| As before | 5.0 s | 10.0 s | 1,042 with slow writes |
| A pace for each other seat, which rises until that seat says that it is full | 7.8 | 6.1 | 562; 319 |
| **Each seat says how many it can take** | 4.7 | 4.0, 4.5 | 153; 263, 233 |

**The rising pace** hears of a line about a second late. So it overran the door, fell to its floor, and left the restarted bridge idle again. It also let one survivor take two thirds of the other's standbys.

**Invitations** need no search. Each count now says how many of the receiver's members have a standby at the sender, so a seat knows how many lack one.
A door invites one and a half times its pace, less what would clear its line in 0.3 s, and the seats share that by need. The restarted bridge took 300 a second from its first second, with a line of 30 to 80, and was done in 5 s.

One seat stands by for at most 55% of another's members while the third is there or expected. That one bound replaces the 10 s hold, the naming of a lighter seat, and the brake for two full seats.

## Warnings

Nearly every Go peer has neighbours with the same primary. A peer that gets a hint now passes it to them. One that has no standby pings its bridge, and dials after 0.3 s and two round trips of silence. Only then does it warn its own neighbours, so a lie goes no further than one ping in 5 s, unless the bridge is really that slow.

In the simulator, a deaf bridge whose peers have no room for standbys, 300 ms away, took about 7 s. With all these changes, six seeds took 5.7 s at most, and two were on time.

**The rig shows no gain from warnings, and perhaps a loss.** With slow writes, two seeds took 3.2 and 4.2 s without them. With them the first took 4.1 and 4.4 s, and the second 4.9, with 7 sends refused.
The slower runs had more peers leave the overloaded survivor as stale, and whether warnings cause that was not found. They are kept because a peer with no standby otherwise needs 5 s even at an empty door.

## Later runs

Each figure is one run. The control lacks the changes of this entry and of the door's pace.

| case | control | with them |
| --- | --- | --- |
| The rig, slow writes, another seed | 5.8 s | 4.1, 4.4 |
| The rig, short of packets | 6.5 | 4.9 |
| The rig, four phones in five, one of three bridges frozen; those who stayed | 5.0; 3.1, and 5.6; 3.5 | 4.0; 4.0, and 3.4; 3.4 |
| `million` on real three-core bridges, the same hosts and trace | 3.9, with 544 urgent dials | 3.4, with 177 |
| The same after a minute's warm-up | | 4.3 |
| `commonhall`'s frozen zone on real machines; those who stayed | | 4.6; 3.9 |

On real machines the restarted bridge took 2,100 standbys a second, and had all 5,300 within 4 s. Its cold start took 13.0 s against 11.1, and the kill 2.7 s against 2.1.
That run also showed that handovers passed for a crowd. Their peers had no standby for 10 s, and then all dialled just as a fifth returned. That was mended afterwards.

## Wrong guesses

- **The 10 s hold was the whole cause.** With it gone, a tenth of the peers still lack a standby at any moment, since one in a hundred reconnects each second.
- **A beat need name a seat only while room is short.** A peer remembers the last name, so a seat that had been ready first ended with two thirds of the standbys. Beats now name a seat whenever many members lack one.

## What is left

- Two-core bridges were not played again on real machines.
- The rig's choke is no better: 21.5 s against 22.8, with over 2,000 refusals. Nearly 8,000 dials of the third seat fill the links for 5 s after it.
- A phone has no neighbours. One with no standby still leaves a frozen bridge under slack only after 3 to 4 s.
- A peer that has just reconnected waits 3 to 5 s before it dials a standby.
- An older bridge sends no invitations, and is taken to have room for 200 a second while it is at ease.

## A hold does not always mean a crowd

`TestOneBridgesFaultCostsAReadNoMoreThanADelivery` failed in 2 of about 50 plays of its cases with a bridge that hears no other: a read
took 2.4 or 2.5 s of virtual time instead of 1.6. The first guess was the wait for merging, which is as long as the difference. The
peer's log showed that it had stayed with that bridge until a heartbeat. Such a bridge gets no invitations, so it allows only five standbys
a second. A peer that drew a hold took it for a crowd, and sent no ping for its late read.

Allowing every standby there would let a full bridge that has gone deaf flood the others, and exempting small seats would mend only the
test. Instead a read that has waited 1.5 s now pings a primary that names no slack, held or not. With every such beat made to hold, 4 of
16 plays took 2.5 to 2.9 s before, and none of 16 over 1.7 s after. The cost is those pings in a crowd at a bridge without slack, which
was not measured.
