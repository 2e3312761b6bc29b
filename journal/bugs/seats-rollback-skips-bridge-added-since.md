# Hosts that went back to before a bridge was added ignored its mark

**State:** fixed, but for a limit that no design can end

A model-run tester took snapshots of three hosts, added a fourth bridge, saved 20 posts, and put the snapshots back. In 7 of 21 starts the shard used their numbers again.

**Cause.** A cold start asked only the bridges of its own map, which had gone back too, and went on at once if there were none.

**Fix.** A shard with a log and nobody to ask waits the 2 s that a silent bridge would get. A bridge that a later map adds is asked even after the seat is cleared. If its mark or its feed shows the rollback, the seat stops and waits for an operator.

**Cost.** A cold start of three bridges takes 2 s longer, except for the network's first.

**Left.** Take a network of three that lost power, and one whose fourth bridge is out of reach for a while. The three hosts hold and hear the same bytes in both, and must go on in the first. So no wait is long enough.
The seats have never heard of the fourth bridge, so they cannot ask for it. Announcing it beforehand only moves the case to snapshots from before the announcement, and asking the operator at every cold start would stall each power cut.
A peer with the newer map can bring it sooner, but there need be none. All three disks that held the lost posts have gone back, so those are gone in any design.
Posts that are saved before the fourth is heard use numbers again.

**Second fix.** The late stop was kept only in memory. After a restart the fourth bridge was no longer new, the log had overtaken its mark, and the shard went on. Each bridge now keeps the stop in the note `stops.1`, until a force or that bridge's removal.
The store's format is as it was, and earlier releases pass the note over. A crash before the note is written still forgets the stop. Putting the latest data back no longer ends one, so such a shard must be forced, which `network check` already demanded.

**Tests.** `TestAColdStartWaitsToHearOfABridgeThatWasAddedSince`, `TestABridgeThatIsHeardOfAfterTheColdStartStillStopsTheShard` and `TestAddingABridgeAfterAColdStartCostsNoElection`.
`TestAnAddedBridgeThatWasOutOfReachStopsTheShardOnceItIsHeardOf` has what is promised, in place of the test that was expected to fail.
`TestAShardThatAnAddedBridgeHasStoppedStaysSoThroughARestart` failed first, and `TestAShardThatAnAddedBridgeHasStoppedStaysSoUntilItIsForced` has real processes.

**A second reader,** a model, agrees. All three disks have lost the posts, and nothing that the seats hold names the fourth bridge. Storing the late stop would keep a shard stopped through a restart, but would save no post.
