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
- A former holder that the signed map still seats is always believed. Before, a bridge that knew of the healing stopped believing it. But a returning bridge cannot tell whether its own record or the map's seats are the later, and the rule of two had covered for that. `network check` ends this, as does retiring the key.
- A shard that lost all three of the map's holders under 0.8.4 has no chain. A bridge that lacks its record waits until a command has recorded the holders.

**A gain.** One running bridge now suffices to tell an emptied holder where its shard is. That had been a stall.

`test/sim/healsim` now signs with real keys. Its whole run took 21 s before and 25 s after, once each, on three cores.
