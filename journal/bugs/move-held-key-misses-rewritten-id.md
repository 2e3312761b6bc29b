# After a move, the repeat of a write that a force had stranded overwrites the newer value if it names the new ID

**State:** fixed

**Found** by a model-run tester. It takes a force that strands two writes to one entry, a recovery, a move, and a repeat of the first write with its `about` rewritten.

**Cause.** A held key is one hash, which covers the message's old ID. Neither the import nor the new network can get from the new ID to it.

**Fix.** If the file has held keys, the import leaves an alias from a message's new ID back to its exported ID, and to its first. The leader then tries a write's key with those too. Only messages that a line of state is about get aliases, since a write's key is held because a later write has changed its entry.

**Cost.** In such an import, one or two more rows for each message with state. In such a network, one to three more look-ups for each write about a message.

**A second move** forgot the first network's IDs. An export now lists those aliases as `held` lines, with the former ID. The import finds each one's message by its hash, and leads back from the newest ID.
An importer of 0.11.0 takes them for held keys, which match nothing.

**Tests.** `TestAHeldKeyStopsARepeatThatNamesItsMessagesIDAfterAMove`, `TestUsedKeysHaveTheEarlierIDsThatAHeldKeyMayName` and `TestAHeldKeyStopsARepeatAfterASecondMove`.
