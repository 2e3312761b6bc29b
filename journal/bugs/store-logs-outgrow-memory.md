# A bridge with many seats exceeds `--memory`

**State:** fixed

**Found** by a model-run tester of the store, on the real programs.

**Cause.** Each seat kept 8 to 16 MiB of log, and a leader up to 128 MiB for a follower that was behind, whatever the budget.

**Fix.** The logs have 6/64 of `--memory`, up to 4 GiB. At rest the seats share half of that equally. The rest goes to whichever have a follower that is behind.

**Cost.** With more than 12 seats, or less memory, a shorter absence needs a refill. The first start after the upgrade still reads the old logs whole.

**Test.** `TestTheLogsOfManySeatsKeepToTheirPartOfMemory`. The find's bridges hold 67 to 78 MiB, where they held 435.
