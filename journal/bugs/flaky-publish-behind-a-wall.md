# `network publish` gave up on a bridge that was only slow

**State:** fixed

**Found** when `TestAMoveToABridgeBehindAWallStallsNothingWhenAnotherDies` failed once at that command, on overloaded cores. Its output was not kept, so the cause below is inferred.

**Cause.** A bridge has 5 s to store the map and report. Before it reports, it waits up to 1.7 s for its fellows to answer, and up to 1.5 s for a sync. In that test the command took 1.7 s in each of 25 calm runs,
since the bridges are cut off from one another. It passed 48 times with eight runs at once on two cores. With thirty on one core, it failed earlier, at `network add`, with "no answer in 5s".

**Fix.** If a bridge takes the link and then does not answer in time, `network publish` visits again, up to three times in all. The test is unchanged.

**Cost.** With a bridge whose disk hangs, the command can fail 10 s later than it did.

**Test.** `TestPublishWaitsForABridgeThatIsSlowToStoreTheMap` failed first.
