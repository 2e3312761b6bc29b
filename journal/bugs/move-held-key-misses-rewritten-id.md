# After a move, the repeat of a write that a force had stranded overwrites the newer value if it names the new ID

**State:** open

**Found** by a model-run tester. It takes a force that strands two writes to one entry, a recovery, a move, and a repeat of the first write with its `about` rewritten.

**Cause.** A held key is one hash, which covers the message's old ID. Neither the import nor the new network can get from the new ID to it.

**Fix.** None yet. An alias from each new ID back to its exported one would do, at one more row for every imported message.

**Test.** `TestAHeldKeyStopsARepeatThatNamesItsMessagesIDAfterAMove`, which is expected to fail.
