# A flooder's sends that a fault puts in doubt are late, or end unknown

**State:** partly fixed

**Found** by a developer, in one run of the audit's `surges` on five cores. A leader froze in the surge. Flooders' posts to quiet channels then took up to 12.5 s, and 362 ended unknown. Nothing was lost.
[An earlier fix](surges-neighbours-pay-for-doubts-and-large-posts.md#a-second-round) had made this rarer. Whether later changes made it commoner again was not measured.

**Cause.** After an election a send in doubt cannot be refused. Only 64 KiB of a user's are excused, since anyone can claim doubt. The rest go at their channel's habit, which under full pressure is next to nothing in a quiet one.
In the run, four posts of 15 KB were saved at once, and the next waited 8 s.

**Fix.** For 12 s after it last applied another leader's post, a leader lets sends that cannot be refused pass the network's budget, up to the 2 MiB that a log holds. The limits of users, channels and audiences still bind. `surges` was not run again.

**Cost.** Each election can add 2 MiB to an overloaded network's deliveries. A user who claims doubt falsely can use that up.

**Test.** `TestAFloodersSendsThatAnElectionPutInDoubtAreSavedAtOnce` and `TestFalseClaimsOfDoubtGainOneLogAnElection`.

**What is left.** A fault that causes no election, such as the loss of the sender's own bridge, shows the leader nothing by which to tell a true claim from a false one. Test, expected to fail: `TestKnownAFloodersSendsThatAFaultPutInDoubtAreSavedInTime` in `internal/home/admit`.

A run of a model-run tester's record, at 696c6a1, flagged what looks like the same on a small scale. A sender had a hundred posts waiting for a channel in slow mode when a bridge was cut off, and 69 ended unknown where they would have been refused.
I read that from the record and the logs, and did not trace it. The checks for loss, repeats and order held in that run. The fix does not cover it.
