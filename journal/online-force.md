# The online force

**Decision.** A map that raises a shard's epoch only stops the old one. The survivor begins the new epoch on an order that lasts as long as the operator's command.
Of the entries that it has yet to apply, it drops those that marks show were never committed, and saves the doubtful ones at the present time.

## The problem

A force was a line in the map, so it could wait on a disk for days and take effect whenever three seats had it. The operator's consent was for the messages of the moment at which it was signed.
Model-run testers lost saved messages to that three times: through [`publish`](bugs/recovery-stale-force-goes-out-unasked.md), through [`add` or a copied map](bugs/operator-pending-force-goes-out-with-minority.md),
and through [a second force](bugs/force-second-force-asks-wrong-bridges.md). Each fix added a rule, and one case stayed open: a copied map whose unseated bridges were out of reach.

## Options for the force

Only the last was built. The others were weighed by reading.

| option | what decided it |
| --- | --- |
| Keep the force in the map, with an expiry | It rests on clocks, and a shard can save a message within any span. |
| The survivor begins the epoch alone, and the map is released afterwards | An interrupted force would then leave no trace. But the survivor needs the other two first, for their deletions and for records that it cannot read, and their copies must stand still meanwhile. |
| The order lasts as long as the survivor's process | The command could return at once. But a survivor can run for weeks while its third seat is missing, which is a pending force again. |
| The operator's grant authorises the order | Any backend can issue one, and could finish a force that the operator had given up. The network's key signs it. |
| The map stops the shard, and an order on the command's link begins the epoch | Chosen. Whatever becomes of the map, it loses nothing. |

The price is that a force which is cut short leaves its shard stopped until it is repeated, even if the dead bridges come back. All three seats must also be running, so `bridge --hold` and `up --hold` start
bridges that save nothing. A hold ends on an order and not on a map, because a host that was rolled back can be handed the map of an earlier force.

**A wrong guess.** I took a skipped epoch for harmless. The audit's `interrupted` scenario then cut three forces short, and three queries after another shard's ID were reset to their channels' starts,
since a reader might have had any epoch between. Using the number again would mend that, but would give two histories one epoch whenever the guess "it never began" is wrong.
So the epoch still rises, and the shard records how many before it never began. A wrong guess then only shortens the reset of a reader who names no message of this shard.

## Forks

A bridge stops its seat in a shard when it learns that a fork of its map has used the same epoch, or a later one. Before, both sides went on acknowledging messages of which only one set could be kept.
`reconcile` used to pick a survivor by itself in that case. It now leaves the shard stopped, so `force` is the only command that gives messages up.

## The end of the survivor's log

The survivor cannot tell by itself whether the other two committed its last entries, or others in their place.

| option | result |
| --- | --- |
| Apply them all at their own times, as before | A send that had failed for its key is saved, and a reader by time misses a post. |
| Drop all that the survivor never acknowledged | It mends both on any network. But a later leader may have acknowledged them, and this is their last copy. |
| Give them all new times | It moves acknowledged messages by as much as a backup's age, and a reader by time gets each twice. |
| Drop those from where the latest mark's term began | It fails after a second election, since that term began further on. The test with two elections saved the failed send. |
| Store each term's last mark 5 s after the term has ended | The audit's `rival-keys` killed all bridges 2.4 s after such an end, and 8 failed sends were saved. |
| Keep a mark of each of 16 terms, stored 1 s after the term begins, drop by those, and give new times only to what is still in doubt | Chosen. |

An entry is not in doubt if the witness or a mark covers it, if all three seats had synced it, or if it came from the leader of its own term. In practice that leaves a former leader's last entries, which it never acknowledged,
and those of a follower that restarted before it heard of their commit. If one was committed after all, its readers have had it. They get it again, with the same `seq` and key, as readers by ID always have.

## Rare cases of a force

The survivor needs `--empty` in each of these cases:

- The survivor holds nothing of the shard. Even with the flag, it waits while another seat holds something.
- Its copy is from before another bridge held its seat, unless the force itself gives that seat back.
- Another seat's copy is later, by epoch, term and index, and one of the two is a restored backup.
- Its seat had been vacated, and a running bridge has a later copy.
- It is [quarantined](../docs/recovery.md#seats-that-differ), and a sound holder exists.
- An earlier force was cut short, and this survivor has less than that one's, or is that one and lacks entries that a
  running bridge has saved.
- Its copy has [damage that no seat can mend](../docs/recovery.md#damage-in-an-only-copy).

**The survivor**

- Messages that it had logged and not yet applied get IDs of the new epoch. It drops any that the bridges'
  [marks](../docs/marks.md) show were never committed. If nobody can tell, they get the time of the force, so that no reader misses them.
- If it was receiving a snapshot, it keeps what had arrived in a `damaged-N` folder, which is sifted and stays until you
  delete it.
- The command compares the copies again once the shard has stopped, and starts from another disk if that has gone further
  by then. If it would still lose more than it said, it fails and the shard stays stopped, unless you have accepted a
  survivor that a running shard had left behind.
- Under retention, the epoch begins without what has expired by then. That goes by the earlier of the operator's clock
  and the seats' middle clock.

**Fallback copies**

- No seat gives up its copy before the survivor has begun the epoch. The seat with the better copy also waits until it
  has a fallback copy, or the other seat's transfer has ended.
- A seat keeps no fallback copy of damaged data, or if that would leave less than 1 GiB or 1% of the disk free. If the
  disk fills later, the seat with the lesser copy deletes its fallback copy, and the other waits for that seat's transfer.

**Cursors**

- A cursor carries the ends of the last four epochs, and a tail's of the last three. Those can place it even if a
  restored backup never had its epoch. A bare ID from such an epoch is reset to the channel's start.
