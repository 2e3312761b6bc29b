# When two seats' clocks drift apart

## The problem

With only two bridges running, a leader went by its own monotonic clock whenever the two wall clocks differed. It noticed only leaps of half a second. In the simulator, on 0.8.4:

| fault of the leader | result |
| --- | --- |
| 16 pauses of 0.4 s | Posts were dated 6.4 s early. |
| 16 pauses of 0.7 s | Posts were dated 1.4 s early. |
| Both clocks at twice the speed | Posts were dated ahead, and expired 49 s early under a retention of 100 s. |
| The monotonic clock at four times the speed, even with three seats | Posts expired 69 s early. Group time ran ahead, and retention took that for half speed. |

## Options

A leader that loses time gives the same envelopes as a follower that gains it. So adding up every difference, as first guessed, would let one fast follower date all posts ahead, which cannot be undone.

| option | short pauses | one fast clock | |
| --- | --- | --- | --- |
| Go by the leader, as before | Wrong | Wrong if it leads | |
| Go by the faster clock | Right | Always wrong | Not built. |
| Wait whenever the clocks part | Stalls after three pauses | Stalls | Not built. Pauses are common on virtual machines. |
| Make up single steps, and wait on steady drift | Right | Stalls | Built, in `replica/drift.go`. |

A step is a gain of over 10 ms after a second without one. For anything else the leader's times run at the slower clock's speed, which can be made up later. Once the wall clocks are over a second apart, the two seats wait as after an unexplained leap.
A third bridge ends that wait. Its sample is carried on by the clock of the seat that it agreed with, since it is polled only every 10 s.

Retention's cutoff also stays behind a time that two wall clocks have reached. That covers a clock which ran fast while nobody was there to compare.

## What failed

- Judging each envelope's gain by its size took a follower's pause for drift, and stalled the shard. The heartbeats that wait out a pause each show a part of it.
- Joining the gains of 50 ms still left 45 ms of each pause, which only the next prompt envelope shows. Twelve pauses added up to a stall. A pause now has a tail of 250 ms.
- Moving every outside sample that was within a second of the follower saved only 29 of 120 sends beside a fast follower. Such a sample is at first that near to both seats.

## What it costs

No byte on the wire. Two bridges alone now stall if their clocks drift apart by over a thousandth until they differ by a second, also where the leader's was the right one. Pauses that come under a second apart count as drift.
Beside a vacant seat, with no third bridge, retention is late by as much as either wall clock is behind. None of this was run on real processes, whose monotonic clocks the tests cannot change.
