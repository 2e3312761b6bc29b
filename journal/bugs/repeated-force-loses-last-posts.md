# A repeated force gave up the last posts of a running shard, and a preview called some lost that were not

**State:** fixed

A model-run tester found the first by reading the code. It saw the second in the preview of a sound shard.

**Cause.** A follower is often an entry behind. A force takes a better copy once the shard has stopped, but its repeat finds the shard stopped, and so no longer knows which seats were in step. The preview counted the same lag as a loss.

**Fix.** A repeat from the same survivor needs `--empty` if a bridge has a later copy and a mark shows that the shard saved more. The preview says on what condition such entries are lost.

**Cost.** An operator who had meant to give those entries up must add `--empty` to the repeat.

**Tests.** `TestARepeatedForceDoesNotGiveUpWhatTheShardSavedUntilItStopped` and `TestAPreviewCallsNothingLostThatASeatOfARunningShardHasYetToLog` failed first.
