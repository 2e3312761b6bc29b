# In a channel with a small limit, one flooder gets every post

**State:** fixed

**Found** by a model-run tester of load, on the real programs.

**Cause.** The reserve of a channel's burst went by what a user had had saved, and a small limit keeps that small.

**Fix.** Once a burst is half spent, the reserve also goes by what each user has asked of that channel.

**Cost.** A user who is alone in a limited channel gets a little over three quarters of its burst at once. A burst of one has no reserve.

**Test.** `TestInALimitedChannelAFlooderGetsOnlyWhatItsNeighboursLeave`, which failed first. The find holds.
