# Dropping an issuer from an old folder was reported done, and dropped nothing

**State:** fixed

**Found** by a model-run tester. The folder had never heard of the leaked issuer, and reached one bridge or none.

**Cause.** A command inferred from its draft whether it needed most bridges. A draft that equalled the old folder's map passed for a list of hosts, which needs none.

**Fix.** Each command states its intent. Only `network add` and the record of a check go without a quorum, and only if they change something in the folder's map.
Signing every listed host afresh was the other option for an `add` back to an earlier address. But an old list of hosts would then have undone a colleague's move of a bridge.

**Test.** `TestADropThatAnOldFolderTakesForNoChangeStillNeedsMostBridges`, seen failing.

**Cost.** A repeated `network add` is refused while most bridges are down. `network publish` does its job.
