# New watches silenced a running watch of the same channels

**State:** fixed

**Found** by a model-run tester. The running one had no head and no stall for 18 s, while the new ones waited for the user's budget of joins.

**Cause.** Each new watch asks for its channels again, and the client dropped all their news until the bridge had taken that request. The bridge also charged short lists in full, although it had their channels already.

**Fix.** In Go and TypeScript a channel has two serials. The first says since when its number is its own, and lets news through. The last says which answer a new watch waits for. Short lists get their discount once the budget has no more than one device's channels left.

**Cost.** Such a list takes one more turn at the bridge's lock.

**Tests.** `TestNewWatchesThatWaitForTheirTurnSilenceNoRunningOne`, `TestShortListsOfChannelsThatTheBridgeHasCostFewJoins` and "a new watch whose request waits" in `trail.test.ts`. All failed first.
