# A restore served expired messages again, for as long as the backup was old

**State:** fixed

**Found** by a model-run tester who checked the clients' record against the promises. Under 40 s of retention, a message that had gone was served for 37 s more.

**Cause.** The cutoff came back with the backup. Messages age by a monotonic clock, so that no wrong wall clock can delete one early, and the backup's age counted as an outage.

**Fix.** The clocks of a restore's new hosts are the likeliest to be wrong, so they need a witness from outside. `force` signs the operator's time, and prints what has expired by it. The survivor ages its copy to the earlier of that and the seats' middle clock,
in the write that begins the epoch, so no query sees the old cutoff. It adds only the time since its log ended, and so keeps any lateness by which the log guarded against a step of the clocks.

Leaping in the leader's first dated entry was the first idea. That leaves a moment in which the text is served, and needs a mark that it has been done.

**Cost.** 26 bytes in the map for each shard that is forced under retention. If the operator's clock and two seats' are all ahead, messages expire early, as when retention is turned on then.
The time from signing a force to its start still counts as an outage. So does the backup's age with the tool or survivor of an earlier release, or if its messages' times were ahead.

**Test.** `TestARestoreDoesNotServeWhatHasExpiredSinceItsBackup` fails without the fix, and has the wrong clocks that must delete nothing. The find's script now holds.
