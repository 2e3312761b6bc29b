# A refilled seat held reads of a large channel's state until they failed

**State:** fixed

A model-run tester replaced two disks in turn, under a channel with 600,000 reactions. Reads took 10 s or failed, though one seat could answer.

**Cause.** A bridge asked only one seat, which first indexed the channel's whole log.

**Fix.** A seat with over 8,192 records to index says so at once, and the bridge asks the other two. `network check` waits for the index. `/readyz` does not: after a force every seat builds one, and a balancer would then keep peers from posting. [The design](../state-reads-under-load.md) has the measurements and the cost.

**Test.** `TestASeatThatIsBuildingItsIndexPassesTheReadOn` and `TestASeatWithMuchToIndexSaysSoToAPromptReadAndChargesOthersByRows`.
