# A refill's time grew with the square of a store's age

**State:** fixed

**Found** by a model-run tester of old stores, on the real programs. Refilling 225,000 messages (64 MB) took 104 and 117 s if they had been posted over a year, and 13 s if over two weeks. The shard had only two copies meanwhile.

**Cause.** Each page found its period by stepping back from its channel's newest, and a refill reads at least one page for each channel and period. The audit, a force's check and every read of old history took the same path.

**Fix.** `eachStretchFrom` looks at the newest few stretches, and then bisects the periods. It goes forward only as far as its caller reads. The same refill then took 15.6 and 20.8 s, on busy cores.

**Cost.** None is known. Letting a refill name the period that it already knows would have left the other readers slow.

**Test.** `TestAnOldRecordIsFoundWithoutPassingEveryLaterPeriod` allows 100 steps, and took 867 before the fix.
