# Healing without an operator

## The problem
Among 192 machines, one dies about every day. A dead bridge's seats stayed vacant until somebody came with the offline key, even beside an idle spare of the same zone, and its shards ran on two copies meanwhile.
A model-run tester's fleet of twelve showed three more faults. `rebalance` spent the spare on a sound bridge's seat. It left 4 of 8 shards with two seats in one zone. And after growing from 3 bridges to 12, three bridges led everything.

## Who decides
Only the last option was built. The others were weighed on paper.

| option | what decided it |
| --- | --- |
| A daemon that signs moves | It puts the network's key online. |
| One elected planner | It needs an election of its own, and leaders that obey another bridge. A stolen key could then move every shard. |
| Each leader polls the bridges when it needs a newcomer | Enough for a vacancy. Evenness needs everybody's loads all the time, and 128 leaders would all choose the same empty bridge. |
| Every bridge tells every other how it is, all work out one plan, and each begins the steps in the shards that it leads | Chosen. It costs a bridge 38 small frames a second each way among 192. Views that differ waste a copy, and cannot lose anything. |

What only a leader knows, such as whether a vacancy is overdue and which newcomers have failed, is in its report. Otherwise one bridge could keep a newcomer free for a step that the other never takes.

## How a shard carries a move out
A move could have been a third kind of entry in the log. That would have been a new rule for `test/model`, and each such entry would have cancelled the copy under way.
It is instead a wish that the leader repeats in its envelopes, which the next leader carries on. The log still has only `Vacate` and `Fill`. The model already lets any seat be vacated, any bridge be filled in,
and any host learn any committed record, so no rule has changed.

The map's seats must stop counting once a shard has chosen for itself. The first design kept the last request done in every record. The one that was built, `HeedsFrom`, is set only by a healing's `Fill`,
so a shard that has never healed behaves exactly as before, and stored records need no migration.

A move that has begun goes on if the old holder returns. Giving it up looks cheaper, but a bridge that crashes every few minutes would then restart the copy for ever.

## How the holders are found
Some fifty places read a shard's seats from the map. They now get a copy of the map with the real holders laid over it, so none of them has changed.
The plan had been for holders to sign their records, and for readers to follow the chain. Bridges' links are already authenticated, so a bridge believes a known member of the shard, or any two bridges that agree.
One stolen key still cannot take another shard. Two can, until they are retired and the shard is forced. Peers take any bridge's word, as they do for seals.

A TypeScript client used to ask only the addresses in its options when it was lost. Those are likely to be the three bridges that have died, so it now asks the map's other bridges too.

Revocations had relied on the map to show that seats may have moved. Healing leaves no trace there, so two former holders with old disks could have confirmed one alone.
Holders that no seat in touch with a quorum has named now count only if most bridges have saved the revocation.

## Measured
`test/sim/healsim` runs the real healers over sketched shards of 1 to 5 GB, with a wait of one minute, and reports that arrive up to a second apart.

| case | moves needed | done | begun | time |
| --- | --- | --- | --- | --- |
| From 96 bridges to 192, with 128 shards. Ties go to the first bridge in the map. | 192 | 209 | 262 | 5 min 21 s |
| The same, with ties broken differently for each shard | 192 | 198 | 206 | 5 min 12 s |
| Then 20 bridges of one zone die at once. | 40 | 40 | 50 | 2 min 14 s |
| Or 24 of them | 48 | 48 | 76 | 2 min |
| From 3 bridges to 12, with 24 shards. Each ends with six seats and two leads. | 54 | 54 | 60 | 12 min 33 s |

The first row was a wrong guess: one plan was expected to keep leaders apart by itself. But a leader that hears of another's move a second late plans in another order, and picks the same first bridge.
A healer took about 0.4 ms of processor time for each simulated second at 192 bridges.

A bridge that was down for 3 minutes in every 13, for an hour and a half, began 7 moves in the first half hour and none later, although half of the fleet restarted in between.

On running bridges and virtual time, the slowest post while all three holders died in turn and were replaced took 59 ms, and 2.1 s over 300 ms round trips.
A Go peer that was cut off throughout, and whose options named only the dead bridges, had caught up 10 s after the cut ended, and 19 s over 300 ms.

The audit's `healing` and `healing-full` held with seed 4501, at 100 posts a second with twelve bridges on two cores. The slowest deliveries took 1.1 s and 1.0 s. `healing` held again with seed 4502 at 200 posts a second, where it took 1.7 s. There were no other runs.

## What a second reader found
A model-run tester found the first three by reading and the last by random faults, and reproduced each. One more has [its own entry](bugs/dropped-issuer-revokes-through-healed-holders.md).

| fault | cause | change |
| --- | --- | --- |
| With two of the first three bridges dead and healed away, and one holder frozen, a bridge that restarted admitted nobody. | It waited for most of the bridges that the *signed* map seats. | It counts the real seats, as commands do. Counting all bridges would have let idle spares hold a start up. |
| A bridge that restarted with a full disk kept its seats for ever, and `status` did not say why. | It takes no entries, so it is never cleared, and only a shard with three cleared holders could move a seat. | The other two holders are enough, as they are for the `Vacate`. |
| A bridge that was down four fifths of the time kept its seats, if it began to refill at each start. | Any copying set the time that it had been away back to zero. | Copying counts against that time, as any other time that it is back does. |
| Over 300 ms round trips a former holder sometimes kept its copy, and over 500 ms always. A full disk would have gained nothing from a move. | It wanted a quorum's word that was under a second old, and such a word is older when it arrives. | It goes by whether the shard's feed is stale, which allows for the distance. |

One stall stays. If a holder has lost all its files, and only one running bridge knows of the healing, that bridge's word looks just like a stolen key's.

## What is left
- A dead bridge can be one of the two outside bridges that keep a shard's deletions, until it is removed.
- Copies are limited in number, and not in bytes a second.
- Loads are counted in seats, and not in bytes or traffic.
- A bridge's clocks for vacancies are in memory, so a leader that restarts waits the whole time again.
- Only the offline key can retire a bridge. Dead ones still count in cold starts and in the majorities for commands and revocations, until they are removed.
