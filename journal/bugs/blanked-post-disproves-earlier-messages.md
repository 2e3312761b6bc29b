# A recovery gave up the messages before a deleted one

**State:** fixed

**Found** by a fixer, with a model-run tester's random damage. One run gave up 44 messages in a row that two folders had in sound blocks. It did not repeat, so the cause was found by reading, and then shown in a test.

**Cause.** A purge blanks a deleted post in a `damaged-N` folder, after which no hash leads to it. A recovery had every record of the hole before such a post, saw that the hashes did not fit, and dropped them all as another history's.

**Fix.** A blanked post disproves nothing. The send keys decide, as they do for part of a hole.

**Test.** `TestABlankedPostDoesNotDisproveTheMessagesBeforeIt` failed first.
