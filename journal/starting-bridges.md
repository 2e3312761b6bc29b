# A starting bridge holds a newcomer

**Problem.** [Cold starts](marks.md) made a network's first election about 0.9 s later over 300 ms round trips. The simulator's `calm` then failed, because
bridges handed peers over although nothing had failed. One shard's seats had 33, 33 and 8 members.

A bridge refused every peer until it knew the network's time, and the peer then dialled another seat. Leaders learn the time about 0.7 s before the
other seats. The later start put that moment at the height of the crowd, so the refused peers piled on the leaders.

| option | seeds with handovers | a peer's start, p99 |
| --- | --- | --- |
| Before cold starts | 0 of 24 | 4.4 to 10.2 s, mostly over 7 |
| With cold starts, refusing at once | 6 of 24 | 6.9 to 11.0 s |
| Holding a newcomer for up to 1 s | 9 of 24 | 6.6 to 10.5 s |
| **Holding it for up to 2 s** | 1 of 48 | 4.3 to 5.0 s in three seeds |

The runs are `simulate --scenario calm --peers 160 --shards 2 --bridges 4 --round-trip 300ms --warmup 15s --duration 40s`.
The hold of 1 s passed the test's own seed, and was no cure.

Only a peer without a pass is held. A member may be failing over, so it is refused at once and tries another seat.
The cost is 2 s for a newcomer that dials a bridge which cannot start.

A model-run second reader found that a held Hello, of up to 2 MiB and with unchecked grants, was outside the strangers' 16 MiB.
So one of over 16 KiB is refused at once. `TestAStartingBridgeHoldsOnlyANewcomerWithAnOrdinaryHello` failed first.

Not built: asking the holders and the outsiders in one round, which the model allows. It would save one round trip of the three, and leave the cause.
