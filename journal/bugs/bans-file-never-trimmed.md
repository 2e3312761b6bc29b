# The files of revocations only grew

**State:** fixed

**Found** by reading the code, which could only append. No answer was wrong, but every start read all the bans that had ever ended.

**Fix.** Each hour a bridge rewrites a file of which most is repeats, or bans that ended a day ago by both its own clock and the network's. It does not do so at its start, when clocks are likeliest to be wrong.
The copy in the operator's folder, with a line or two for each command, is left as it is.

**Test.** `TestTrimmingLeavesEachBanThatHoldsOnceAndTheMark`, of the file alone. No test waits for the hour.
