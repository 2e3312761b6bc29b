# Healing gave seats back to a bridge that `network replace` was about to retire

**State:** fixed

**Found** by a model-run tester. While the old bridge purged its disk, healing found it the emptiest and gave it two shards. The command then waited for minutes.

**Cause.** Nothing in the map said that the bridge was on its way out.

**Fix.** The command signs the fact `leaving/KEY`. Healing gives such a bridge no seat, not even a vacant one, and gives up a move to it. A move to it by hand, or `network rebalance`, withdraws the fact, and the commands warn while it stands. A leader of 0.8.2 passes the fact on and ignores it, so the command also moves a seat that comes back.
Setting `left`, as `network move` does, was considered. It would have pinned the successor's seats for good, and it does not keep vacant seats away.

**Test.** `TestHealingGivesNoSeatToABridgeWhoseReplacementWasInterrupted` and `TestAReplacementMovesASeatThatHasComeBack`, both seen failing. The tester's script retired ten bridges in a row.

**Cost.** One line of the map for each running bridge that has been replaced. A seat stays vacant if the only spare is being replaced, and `status` says so.
