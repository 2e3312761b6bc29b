# A post that was recovered a second time could come back without its state

**State:** fixed

**Found** by a model-run tester, on the real programs, and in 0.11.1 too. Under a retention, a post and its value were stranded and recovered, which gave the post a later time. A backup that had both under their first IDs was then
restored, after the first time had expired and before the later one had. `network recover` saved the post again, but did not list the value. A read of it was empty, and `network check` passed.

**Cause.** The restored copy erases the value, since its post has expired there. A holder then took the stranded write for settled, on either of two grounds: it had an erased record under that send key, and the ID in the write had expired.
The stranded post is judged by its later time, and so was due. Also, an expired post that had yet to be swept hid its recovered copy from the index, which would have erased a new write that named the first ID.

**Fix.**

- A holder settles a write that names an expired ID only if its message has been deleted or has expired under all its IDs, or if the entry has that value or a later one, or has been cleared.
- The leader then reads the state log from that write on. The index has dropped the entry, but an erased record still names it in its send key. If a later write to the entry is there, or that part of the log
  has been trimmed or lost, the write is kept back. `network recover` lists it, and `network check` fails until the later write is recovered or the operator gives it up.
- Otherwise the write is saved with its first ID. If the copy has its erased record, it gets a new send key, which is derived from the old one and names the post's present ID. That is an ordinary entry, which every release applies alike.
  The erased record still answers a client's repeat.
- The index passes over an expired copy of a message if an alias leads to one that is kept.

**Not chosen.** Saving the write under its used key needs a feature level. Putting the text back into the erased record needs no entry, but seats of an older release would never index it.

**Cost.** For each such write, the leader reads the channel's state log from that write to its end, in the listing and again in the saving. That was not measured on a long log. The holders and the leader must be upgraded.
An export shows another key hash for a write that has got a new key. A value that no bridge has kept is [still missed late](expired-values-are-missed-late.md).

**Tests.** `TestTheValueOfAStrandedPostOutlastsThePostsFirstID`, `TestNoEndedValueReturnsWithAPostThatHasOutlivedItsFirstID`, `TestAStrandedValueEndsWithThePostsLastID` and `TestAnIndexThatLagsTheCutoffSettlesNoStrandedValue`.
The tester's script failed before the fix, and holds with it.
