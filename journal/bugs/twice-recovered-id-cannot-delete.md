# An acknowledged ID no longer deleted a post that was recovered twice from copies of its first form

**State:** fixed

**Found** by a model-run tester. A was recovered as B, B was lost to a restore, and A was recovered as C. A deletion by B was refused.

**Cause.** Aliases led only forwards, so nothing led from B.

**Fix.** Whoever notes that A became B also notes the way back. Every seat does so as it applies the record.

Two doubtful posts can share a first ID, so their ways lead through a hash of that ID, the user and the send key. A recovery by 0.9.0 noted no way back,
so the next recovery adds one for each ID to which the first already leads.

**Cost.** One more row in the set for each recovered post, and two for a doubtful one. An ID that 0.9.0 or 0.11.0 gave a doubtful post still leads nowhere once it is lost: its alias does not say which post it was for.

**Tests.** `TestAnIDThatALostRecoveryGaveLeadsToThePostOfTheNext`, `TestAnIDThatALostRecoveryGaveADoubtfulPostLeadsToThePostOfTheNext` and `TestAnIDThatAnEarlierReleasesLostRecoveryGaveLeadsToThePostOfTheNext`.
