# A following backup that had lost a table's file stayed ready

**State:** fixed

**Found** by a model-run tester of the operator's tools, who deleted one table of a running backup. The backup logged nothing and stayed ready, and its restore had 30 of 130 messages.

**Cause.** The check of the tables took every missing file for one that a compaction had replaced.

**Fix.** It asks whether the database still lists the file, and reports damage if so. A backup then exits. A bridge shares this check, and sets its database aside, as its next start would have. A table that gives `EIO` when it is opened counts as damaged, and no error ends the pass. A backup exits on any other error, except a shortage of files or memory, after which it tries again in 5 s.

**Test.** `TestAScrubNoticesAMissingTable`, seen failing. `TestAScrubPassesOverATableThatHasBeenReplaced` covers the compaction. `TestAScrubGoesOnPastTablesThatDoNotOpen` also failed first.

**Cost.** None. The check still runs only hourly.
