# One flipped bit in a logged post kept its deleted text in a `damaged-N` folder

**State:** fixed

**Found** by a model-run tester.

**Cause.** A logged post had to match its tombstone's hash.

**Fix.** In such a folder it is also known by its channel, user and key, if the message was saved within that attempt's life.

**Test.** `TestAFlippedBitKeepsNoDeletedTextInAFolder`, seen failing.

**Cost.** Another text that was tried under the same key within those seconds is overwritten too.
