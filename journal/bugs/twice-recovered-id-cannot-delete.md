# An acknowledged ID no longer deleted a post that was recovered twice from copies of its first form

**State:** partly fixed

**Found** by a model-run tester. A was recovered as B, B was lost to a restore, and A was recovered as C. A deletion by B was refused.

**Cause.** Aliases led only forwards, so nothing led from B.

**Fix.** Whoever notes that A became B also notes the way back. Every seat does so as it applies the record.

**Cost.** One more row in the set for each recovered post.

**What is left.** A recovery by 0.9.0 noted no way back. A doubtful post gets none, since two can share a first ID.

**Test.** `TestAnIDThatALostRecoveryGaveLeadsToThePostOfTheNext`. `TestAnIDThatALostRecoveryGaveADoubtfulPostLeadsToThePostOfTheNext` is expected to fail. No test shows a recovery by 0.9.0.
