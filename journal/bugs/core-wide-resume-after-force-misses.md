# After a force, a reader after another channel's ID was reset too little, and kept a lost message in place of a saved one

**State:** fixed

A model-run tester of the core found it, with a stream of 33 channels, whose id has one message ID for each shard.

**Cause.** The ID's `seq` happened to be on this channel's chain, so the home saw only a gap, and cut at the ID's time. That counted the survivor's last messages, which keep their times in the new epoch, and which the reader never had.

**Fix.** A home cuts at the end of the ID's epoch, as in [K8](K8.md). Where that end was not recorded, it counts no message of a later epoch. It costs nothing.

**Test.** `TestAReaderAfterALostIDGetsWhatOnlyTheSurvivorHad`.
