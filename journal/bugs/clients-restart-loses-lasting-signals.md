# After a bridge had restarted, its new listeners missed every signal that still lasted

**State:** fixed

**Found** by a model-run tester. Twenty seconds after one restart, listeners at that bridge heard nothing of a signal of 60 s, and got a count of 0.

**Cause.** A seat's boards are only in memory, and nothing filled them from the other two seats.

**Fix.** A bridge that starts asks its fellow seats for copies. They send 1,000 signals in each frame, four frames a second, with the users who are only counted too. Keeping a young seat from being a source would have lost everything in a rolling restart, so that was not built. A running bridge that gains a seat asks too, a second later, since the others lend only to a bridge that they know to be seated.

**Cost.** Three new fields on the wire. A seat of 0.9.0 lends nothing. A listener that comes in the moment before the copies gets a count of 0 first.

**Tests.** `TestSignalsOutlastARollingRestart` and `TestSignalsOutlastTheMoveOfASeatToARunningBridge`.
