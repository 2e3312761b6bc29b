# An epoch that was begun again could use a term twice

**State:** fixed

**Found** by a model-run reviewer, by reading, and then reproduced in the simulator. No lost message was shown, but Raft takes two entries with one term and index for the same entry.

**Cause.** A survivor began an epoch and led it, and its host went back before any other seat had the log. Only the other seats' terms then told of that first beginning, and a seat that took its spare back forgot its term.
The survivor remembered the highest term that it had heard, but only in memory. After a restart it began the epoch in term 1, having led term 2.

**Fix.** A seat that takes its spare back stores the term that it leaves, and goes on telling it in roll calls. The survivor needs no memory of its own.

**Test.** `TestAnEpochThatIsBegunAgainUsesNoTermTwice`, whose case with a restart failed before the fix.
