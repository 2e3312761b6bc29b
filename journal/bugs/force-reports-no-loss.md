# A force said that nothing was lost when it could not know, or when a bridge knew better

**State:** fixed, before any release had it

**Found** by a model-run tester, who killed the command or a bridge at a random moment of 30 forces, and who forced shards whose marks were gone.

- In one of the 30 the survivor died just after it had begun the epoch. The command said that the shard was stopped and had lost nothing, and it ran in the new epoch once that bridge was back.
  The command now says so only if it has sent no order, or the survivor has answered that it waits for an operator. Otherwise it says to look at `status`.
- With the shard stalled by its witnesses, the command said that no bridge knew of anything beyond the survivor's log. It then met the marks of past terms, which bridges told only after the map, and gave up with the shard stopped.
  Bridges now tell their witness and any past term beyond their mark from the first question on.

**Tests.** `TestAForceThatIsCutShortVouchesOnlyForASurvivorThatWaitsForAnOperator` and `TestNotesThatHaveBecomeReadOnlyStillShowARollbackAndKeepARevocation`.
