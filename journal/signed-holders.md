# Holders sign where a shard has gone

**Problem.** A bridge believed any two bridges that agreed on a healed shard's holders, so [two stolen keys of spares could misdirect it](bugs/two-stolen-keys-misdirect-a-shard.md).
The rule was there for a bridge that has been away while every holder that it knew has left.

**Options.** Only the last was built.

| option | what decided it |
| --- | --- |
| Ask for most of all bridges | It stalls a returning bridge when many are down, and only raises the number of keys. |
| A certificate from a quorum in each `Fill` | It changes the log, the rules of seats and their model. We had taken this for the only way, and so called the work large. It adds little, since a bridge already believes one holder alone. |
| Each holder signs the record that it already tells everybody | Chosen. A signature makes today's rule, that a known holder is believed, something that others can pass on. Only the healer changes. |

A bridge keeps each signer's latest word. It follows them from the signed seats, always to the latest word by a bridge that is named so far, and stores and passes on only that trail.
The trail has one word while any holder is one that the map seats, so it does not grow with the shard's history, and every `network check` shortens it again.
A word that comes over its signer's own link needs no check of its signature, and one that is already known costs one comparison.

**Costs.**

- A holder adds about 250 bytes to its report for each healed shard, and as much for each further word of the trail if the map does not seat it.
- At first, a former holder that the signed map still seated was always believed. That is mended below.
- A shard that lost all three of the map's holders under 0.8.4 has no chain. A bridge that lacks its record waits until a command has recorded the holders.

**A gain.** One running bridge now suffices to tell an emptied holder where its shard is. That had been a stall.

`test/sim/healsim` now signs with real keys. Its whole run took 21 s before and 25 s after, once each, on three cores.

## Former holders

**Problem.** A returning bridge cannot tell whether its own record or the map's seats are the later, so every bridge also followed the words from the map's seats.
The key of a replaced machine could then misdirect a bridge that knew it had left, which 0.8.4 did not allow. A test showed that this was wider than we had written:
it held for all six former holders of a shard that had moved twice over, since the trail passes through those that the map never seated. Honest bridges also stored the false word and passed it on.

**Options.** Only the last was built, and the others were weighed on paper.

| option | what decided it |
| --- | --- |
| The map records the place in the log of its seats, and a bridge with a later record ignores them | It is not enough. Healing can give a seat back to a former holder. If the seats go from 0, 1, 2 to 3, 4, 5 and back, the trail is one word by 0, and a bridge that slept at 3, 4, 5 would refuse it. Maps that 0.8.4 signed also lack the fact. |
| That, and pass on every signer's latest word, so that a chain leads on from any record | It would stop two former holders' keys too. But the proof grows with the shard's history, and has gaps where 0.8.4 held seats. |
| A bridge that the map's seats lead to, but that the known record does not name, needs a second bridge to agree | Chosen. It asks for the chain and for 0.8.4's rule of two, so it is no weaker than either. The map, the frames and `holders.1` keep their formats. |

A bridge keeps the words that it has heard apart from those that it believes, and passes on only the latter. So a false word cannot displace a true one in its proof.
Its memory also has a second signer's word for the latest record, so one running bridge still suffices to bring any other back.

**A wrong guess.** The first version wanted agreement on the chain's last record, or with a bridge that the map seats. That stalled when the chain ended among holders of 0.8.4, which had moved on without signing. A test has that case now.

**Costs.**

- A bridge's memory, which it stores and sends once on each link, has one more word for each healed shard.
- A former holder's key still misleads an informed bridge if a second bridge agrees, whether by another stolen key or because that one knew nothing and was misled. So it did in 0.8.4.
- A bridge whose record names none of the running holders waits if only one bridge knows the news, that one is itself a holder, and it has no other's word. That takes holders of 0.8.4, which sign nothing, or fellows that died before they signed. It waited in 0.8.4 too.
