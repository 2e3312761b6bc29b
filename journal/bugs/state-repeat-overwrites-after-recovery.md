# After a complete recovery, the repeat of a saved write overwrote a newer value

**State:** fixed

**Found** by a model-run tester, before the release. A second one found it too.

**Cause.** A stranded write that had been replaced was rightly not saved again, and its send key went with it.

**Fix.** Sifting asks about replaced writes too. A holder that lacks the key puts its hash into the set, where the leader looks before the log. An ordinary tombstone would have been less code, but it deletes the value from a copy that has no later one, which is how [a force once left entries empty](../state-on-main.md). The hashes stay for good, one for each such write. The first version kept only the key, and a third tester had another value under it acknowledged and dropped. It now keeps the hashes of the text too, as an erased record does.

**Test.** `TestTheRepeatOfAStrandedWriteThatHasBeenReplacedOrClearedWritesNothing`, seen failing first.
