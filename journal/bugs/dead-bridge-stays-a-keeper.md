# A dead bridge stayed a keeper of a shard's deletions

**State:** fixed

This was found by reading the code of healing, and listed as N26. Until the operator removed a dead bridge, a shard could have one outside keeper or none, and a restore of its three seats then undid deletions.

**Cause.** The two outside keepers were chosen from the map alone.

**Fix.** After two failed merges in a row, a bridge also merges with the next in line, and so on until two outside bridges answer. It keeps trying the silent one. A stand-in lets the set go only once that has it too.

**Cost.** A keeper that is away for over a second while a merge is due causes one more copy of the set.

**Test.** `TestALiveBridgeKeepsTheDeletionsInPlaceOfADeadKeeper` failed first.
