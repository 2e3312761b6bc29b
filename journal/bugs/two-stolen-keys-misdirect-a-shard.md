# Two stolen bridge keys can misdirect a shard

**State:** fixed, apart from a limit

**Found** when [healing](../healing.md) was designed.

**Cause.** A bridge believes any two bridges that agree on a shard's holders. It cannot tell two histories apart: the shard has healed itself onto those two while this bridge was away, or their keys have been stolen.

**Fix.** Holders [sign the records of a healed shard](../signed-holders.md), and the rule of two is gone. A bridge believes only a chain of signatures that begins at the signed map's seats, or at holders that it already knows.
So the keys of bridges that have had no part in the shard cannot move it, however many they are.

**What no design can do.** The key of a holder is that holder. With one, a thief can sign any record that the holder could have signed, and two are a quorum that can commit one. Asking for two signatures would not stop those, and would strand a bridge whenever one of a pair had died before it signed.
A former holder's key can likewise fool a bridge that has not heard that it left, since to that bridge the two histories are the same.

**What the manual's trust covers.** Bridges are trusted not to lie, and a bridge's key also signs seals, so a thief who has one can forge messages for the peers that reach them. Those peers also take that bridge's word on the holders, as does a command that finds the thief at the bridge's address,
and a seat whose roll call has found no log at all. This fix does not make bridges safe against each other. It ends the case in which outsiders' keys alone, from anywhere, sent every honest bridge astray.

**Cost.** The design's entry has it.

**Tests.** `TestStolenKeysOfSparesCannotMisdirectAShard`, which was expected to fail and now uses six keys, and the others in its file. `TestOutsidersWordsMoveNoShard` replaces a simulated scene that wanted two outsiders believed.

**A second reader,** a model, agrees only because the promises trust bridges. Three seats cannot outvote a liar, but a protocol with four could outvote one, so this is a limit of this design and not of every one.

**A step back, since mended.** That reader also found that a former holder's key was believed even by a bridge that had heard that it left, until `network check`. That was not so in 0.8.4.
The cause was that every bridge followed the words from the map's seats, whatever it knew. Such a word now [needs a second bridge to agree](../signed-holders.md#former-holders), and is not passed on before that.
The reader's idea, that the map records the place in the log of its seats, would have stranded a returning bridge once healing gave a seat back to a former holder.
`TestAFormerHoldersKeyCannotMisdirectABridgeThatKnowsItLeft` failed first, for each of six keys. The other tests in its file cover returning bridges and holders that sign nothing.

**What is left of it.** A former holder's key and a second bridge that agrees still mislead an informed bridge, as in 0.8.4. Retiring the key ends that. A design could help, and the design's entry names it.
