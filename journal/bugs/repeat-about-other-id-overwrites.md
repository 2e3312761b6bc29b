# The repeat of a saved write overwrote a newer value, if it named another ID of its message

**State:** fixed

**Found** by a model-run tester. After an import, the exact repeat of an edit of a recovered post got 204 and put the old text back.

**Cause.** A write's stored key has the ID that it named.

**Fix.** In a shard that has been forced or imported, the leader looks the key up under every ID to which an alias leads.

**Cost.** One more lookup for each write about a message in such a shard.

**Test.** `TestTheRepeatOfAWriteIsKnownByAnyIDOfItsMessage`.
