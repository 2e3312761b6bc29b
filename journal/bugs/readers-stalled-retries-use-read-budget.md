# A peer's own retries for stalled channels use up its user's read limit

**State:** fixed

**Found** by a model-run tester of the readers, on the real programs.

**Cause.** Each subscription asked again for all its stalled channels, and each try was charged.

**Fix.** One channel asks for each stalled home, and the rest follow once that is answered. A channel whose denial waits for a new grant says nothing of its home, so it holds no others back. My first form missed that.

**Cost.** One more round trip when a home is back.

**Test.** `TestStalledChannelsDoNotUseUpTheirUsersReads`, which failed first. The find holds.
