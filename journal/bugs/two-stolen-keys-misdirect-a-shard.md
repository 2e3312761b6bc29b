# Two stolen bridge keys can misdirect a shard

**State:** open

**Found** when [healing](../healing.md) was designed.

**Cause.** A bridge believes any two bridges that agree on a shard's holders. It cannot tell two histories apart: the shard has healed itself onto those two while this bridge was away, or their keys have been stolen.

**Why it was not fixed.** No attempt has been built. The histories would differ if the former holders signed each change, and every bridge kept that chain. That changes the rules of seats, the log and the wire, and shards that have already healed have no such chain.
Ignoring outsiders while a known holder leads would only make the thief wait for an election or a restart.

**Test.** `TestStolenKeysOfSparesCannotMisdirectAShard` is expected to fail.
