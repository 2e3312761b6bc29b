# After a force whose survivor had died just after an election, a reader after another shard's ID got no `reset`

**State:** fixed

**Found** by a model-run tester who checked the clients' record against the promises.

**Cause.** A home takes the first gap after an epoch's end for the force's. If the survivor's unapplied log held a term's first post, that election's gap came first, and the lost time lay beyond it.

**Fix.** A force drops the gaps that its replay has closed. They lie after the epoch's end, where every ID of that epoch counts as cut off. I first stored the replay's last stamp, which would have been a new format.

**Cost.** A force that 0.4.0 has made keeps the fault.

**Test.** `TestAnotherHomesIDIsResetThoughTheSurvivorsLogEndsWithATermsFirstPost`, which failed first.
