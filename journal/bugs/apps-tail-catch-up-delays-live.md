# A tail's catch-up made the same peer's live messages 13 s late at 2 Mbit/s

**State:** fixed

**Found** by a model-run tester of the clients, on the real programs.

**Cause.** A peer's tails kept 3 MB of answers asked for, whatever its link.

**Fix.** Their room starts at one answer, doubles while answers are prompt, and shrinks with each large one that is not. I first had the bridge hold the answers back as it does pages. That passed the test, but an answer could then wait there past a deletion in it.

**Cost.** A live message still waits behind an answer of 512 KiB, so a link of under about 1 Mbit/s is late.

**Test.** `TestATailsCatchUpMakesNoLiveMessageLate`, which failed first.
