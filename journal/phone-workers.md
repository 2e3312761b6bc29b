# Splitting a bridge's phones among its workers

## The problem

Workers already wrote each round, but one thread decided it, under the bridge's lock. With 8,000 phones, rounds and beats held that lock for 9% of the bridge's processor time, so by arithmetic it would fill at about eleven busy cores.

A profile from real hosts showed something worse. A third of a beat's time went into finding parents for phones, which ignore them. Each such offer held one of the few places for offers, promised a relay's room, put that relay in doubt, and had a ticket signed again and again.
In `commonhall`, where a fifth of the peers can have parents, peers carried 13% of the deliveries. Without those offers they carried 19 to 20%, and a bridge wrote 17 introductions a second in place of 83. The later runs had other changes too.

## The options

| option | verdict |
| --- | --- |
| A whole roster and lock for each worker | Caps, counts, bans and meshes span all members, so each would need messages between rosters, and the simulator would have to explore their orders. Not built. |
| A list of links for each channel, which workers walk after the lock is free | A round would cost the lock nothing for each member. But the roster would no longer know whom it had written to, and a beat that cannot ride on a push is a packet of its own. Not built. |
| **Sections: while the lock is held, the workers visit their own phones side by side** | Built. |

A member over a WebSocket is **meshless**: it has no parent and no children, so nothing ties it to another member. Each channel lists such members by section, and so does the wheel of beats.
A worker does only what changes nothing but its own member: a push that continues where the member stands, and a routine beat. A grant that has ended, a gap, a claim or a silent member is left for the one thread afterwards.
The thread that holds the lock takes sections too, so it never waits for a worker that has no processor. Under 1,024 members it does all of them itself.

So the lock is still held while a round is decided, for a time that shrinks with the cores. It is free while the round is written.

`TestWorkersSendMeshlessMembersWhatOneThreadSendsOthers` plays one seeded script to two rosters, and compares every link's frames. It found that a push just after a grant's renewal took no beat along.

## What it gains

`BenchmarkLockTime` has 100,000 phones with five channels each and no sockets, so no limit on files bounds it. They get 2.4 posts a second each. The figures are the percentage of the time for which the lock is held, in three runs on a busy machine.

| | 1 core | 2 cores | 4 cores |
| --- | --- | --- | --- |
| Phones treated as other members are | 23; 25; 30 | 23; 24; 24 | 22; 24; 29 |
| Meshless | 16; 17; 19 | 10; 11; 12 | 6.4; 6.7; 7.7 |

The first column is what cheaper beats gain alone, and the second row what the split gains. With 8,000 phones the bridge's whole time did not change measurably: rounds and beats fell from 8.4% of its profile to 5.6%.
In one run, a bridge with the split took 9.8 µs a delivery and its neighbour without it 10.5, which is within the noise.

For a while the split seemed to gain nothing, and we suspected false sharing. The benchmark was wrong: Go ignores `-cpu` in a benchmark's first run, so "one core" had been all of them.

Joins, promotions and pings are still handled one at a time. They were about 2% of a real bridge's time in a storm.

## Through a failover

The `capacity` row freezes one of three bridges. The last three rows ran once each on a machine with 32 cores, the first two of them side by side.

| cores a bridge | phones in the shard | slowest, s | a bridge's cores in its busiest second |
| --- | --- | --- | --- |
| 1 | 18,000 | 4.4 | 0.98 |
| 1 | 21,000 | 3.4 | 1.0 |
| 1 | 24,000 | **6.4** | 1.0 |
| 2 | 24,000 | 3.8 | 1.65 |
| 4 | 24,000 | 2.7 | 2.37 |
| 8 | 24,000 | 2.1 | 2.06 |

The limit of 20,000 links for each core had been a guess from calm, and is now 16,000. That has room for 7,000 phones and their standbys.

The aim was four times the phones on four cores, and seven times on eight. These machines cannot show it, because their 20,000 open files hold only 24,000 phones with standbys, or 36,000 without.
By extrapolation, eight cores would carry 56,000 phones a bridge, and 84,000 in a failover. Their rounds and beats would then hold the lock for under a tenth of the time, and need 700 MB/s of egress.
