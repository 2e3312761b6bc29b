# Keeping, through a force, the posts that the survivor has too

**This design was undone before its release,** and is kept as [a patch](kept-posts.patch). It shortened [the stall after a force](bugs/aged-force-stalls-for-whole-refill.md), and caused three bugs.

**The design.** While the survivor reads its copy, the other seats read theirs. One that is sound then asks the survivor for its heads, as of the last stamp that both have. It keeps the posts whose hashes lead to those, as staged records.
So it looks just like a seat whose refill was cut short, and neither the store nor the wire has anything new. It votes and answers only once a snapshot has ended.

The tester's script, with 1.5 GB and three bridges on three cores, one run each. The folders were in memory, so real disks will be slower.

| | before | with it |
| --- | --- | --- |
| The survivor's reading | 6.1 s | 8.6 s, beside the other seat's |
| From the epoch's start to a second copy | 20.9 s | 2.1 s |
| Sent before the first post | 3,012 MB | 102 MB, mostly to the new third bridge |

**Against [the unreleased design](forced-copies.md),** whose forces took 2.4 s at any size. Its thin spares and its stored digest were new stored forms, and the spares caused three bugs. Here a spare stays whole. That design remembered
whether a copy had ever been mended or erased in place. Here the seat finds out by reading, which also keeps it from becoming the second copy with a damaged table that nobody could mend before the first commit.

**What it left.** The stall still grows with the shard, by the time to read it and to write a spare. A seat is sent:

- all of the state, and each channel from the first message whose deletion the survivor may lack;
- a whole channel, if it has swept more of that than the survivor;
- everything, if its copy is damaged, differs, lacks a text that it has not deleted, has messages that an earlier force gave up, or is one to two hours ahead of the survivor's or more.

If no other seat has a copy, as after a restore, nothing commits until one has been sent the whole shard.

**Cost.** Each seat with a copy reads it once at a force, and its refill waits for that even if it then keeps nothing. Send keys of dropped records stay in the index. They hold no text, and each hit is checked.

## Why it was undone

| bug | in the patch |
| --- | --- |
| [A bridge crashed at every start once the survivor had left its seat](bugs/operator-crash-when-survivor-has-left.md) | Mended |
| [Records whose head was lost stayed](bugs/force-keeps-records-without-a-head.md) | Mended |
| [The send keys of dropped records later vouched for them](bugs/operator-kept-keys-vouch-for-lost-history.md) | Not mended |

A force used to leave a seat nothing of its old copy, and other code rests on that. A survivor with a damaged table takes another copy's record for its own if its index of send keys has that ID.
Ignoring the IDs from past an epoch's end mends the case that the tester showed. It does not mend a force after a rollback, where both histories lie before that end.

So the seat would have to take each dropped record's ID out of its index, in the same batch. That batch then grows with all of the shard's state, which is always dropped. We did not build that.
The old bug is a stall and the new one was a wrong answer, so the design went.

A seat whose chain was broken would also have found that at the force, and its bridge would have set all its data aside, at the worst time.
