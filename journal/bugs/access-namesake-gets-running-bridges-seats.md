# After a clash of names, any change gave a running bridge's seats to its namesake

**State:** fixed

**Found** by a model-run tester. Two folders gave the same names to different hosts. A change of a limit then seated the hosts that had never run, and one fault stalled the shard.

**Cause.** A bridge reports by the names of its own map, and the command read them by its merged one.

**Fix.** Each report is translated by key as it arrives (`Report.useNamesOf`), so `status`, `force` and every check go by the right bridges. A map that has already been spoilt looks like a request for the namesake, so `network check` does not repair it, which was tried. `network move SHARD NAMESAKE HOLDER` does, and copies nothing. `network replace` also keeps to the key with which it began.

**Test.** `TestAHolderKeepsItsSeatWhenItsNamesakeKeepsTheName`, seen failing. The tester's script holds.

**Cost.** None.
