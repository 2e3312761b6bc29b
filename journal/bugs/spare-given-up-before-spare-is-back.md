# A second force with `--empty` gave up messages that both spares held

**State:** fixed

**Found** by a model-run tester of [the spares](survivor-one-bad-seat-stalls-forced-shard.md), which caused it. The survivor's copy went bad during the refill, and the other seats had slow syncs.

**Cause.** Until its spare was back, a seat lent the survivor its empty database without an error. The survivor took that for all that the seat had.

**Fix.** A seat whose copy is only in its spare refuses both of the survivor's questions, for records and for deletions, under whatever map. The survivor asks again.
The question has the seat take its spare back, unless it is of another epoch than the seat's map: then the new map does.

**Cost.** What the seat had refilled is sent again.

**Test.** `TestASurvivorGivesUpNothingThatASpareHas`. The find's script holds.
