# A post that is recovered a second time can come back without its state

**State:** open

**Found** by a model-run tester, on the real programs, and in 0.11.1 too. Under a retention, a post and its value were stranded and recovered, which gave the post a later time. A backup that had both under their first IDs was then
restored, after the first time had expired and before the later one had. `network recover` saved the post again, but did not list the value. A read of it was empty, and `network check` passed.

**Cause.** The restored copy erases the value, since its post has expired there. A holder then takes the stranded write for settled: it has an erased record under that send key, and the post has gone.
The stranded post is judged by its later time, and so is due.

**Why it is open.** Keeping the write stranded is not enough. The test shows that a shard would not save it, since its send key is in use, and that rule binds when an entry is applied. Two ways on were weighed, and neither was built:

- Letting such a write be saved under its used key. Seats of different releases would apply that entry differently, so it needs a feature level.
- Saving it under a key that names the post's present ID. But the copy has erased all of the entry's values, and its index has dropped the entry. So it cannot tell this write from one that a later write had replaced, and an old value could come back.

**Test.** `TestTheValueOfAStrandedPostOutlastsThePostsFirstID` is expected to fail.
