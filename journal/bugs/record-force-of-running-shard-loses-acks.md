# A force of a running shard lost acknowledged posts that its other survivors had

**State:** fixed

A model-run tester forced a sound shard under load, with all three bridges as survivors. Within 30 forces, one to four acknowledged posts were gone, and the command had said that it knew of no loss.

**Cause.** The command chose the survivor before its map stopped the shard. A follower that took the map first missed what the other two went on to commit. The check after the stop excused every running shard.

**Fix.** The command waits until each seat reports the new epoch, so that its copy has all that it ever confirmed, and compares again. If a named survivor, or a seat that was in step with the survivor, is later, it forces once more from that one (`ForceBest`).
Otherwise a shard that would lose more than was accepted stays stopped, and the other shards begin. Only a survivor that was already shown to lag behind a running shard is excused, and the final count is printed.

**Cost.** A second choice uses one more epoch number and one more round of visits. A running shard can start from a seat that was not named, which the preview says.

**Weighed and left.** Failing with the shard stopped whenever one named follower is overtaken would make an outage of a force that need lose nothing. Changing the survivor within one epoch would need a new rule in the seats, while a force after an unbegun one is a path that they already have.

**Test.** `TestAForceOfARunningShardKeepsWhatWasSavedUntilItStopped`. The tester's script then made 67 forces and lost none of 8,597 posts.
