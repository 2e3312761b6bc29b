# A follower that returned alone after a force kept back the last acknowledged posts

**State:** fixed. What is left is a limit that no design can remove.

**Found** by a model-run tester. A follower synced some posts, answered, and stopped before it heard of their commit. The leader acknowledged them and was lost. After the force the follower logged that it had handed in all, and those posts stayed on its disk. That showed in 3 of 4 tries with pauses, and in none of 7 with plain kills.

**Cause.** `Store.Stranded` read the log only through the witness, which is the last entry that the seat applied. The witness is not synced before an ack either, so a leader could do the same after a power cut.

**Fix.** It reads the whole log, as a survivor does. Entries stay out if the witness shows that a later term replaced them, or if the survivor had applied a later time.
The second rule keeps failed sends out: a sender is told that an attempt has failed only once two seats have committed a time past its end, and a seat that still has the attempt was not one of them.

**An option that was passed over.** Taking only the entries that the seat had as a follower misses the leader's power cut. Nor does the disk say who led: a follower that has restarted has spent its vote on itself.

**Cost.** A send that ended unknown, and that only the old leader had logged, is now saved too, [behind later ones](stranded-posts-return-out-of-order.md).

**A failed post that came back.** The survivor need not have been one of those two seats: it may be an older backup, have lost its seat to healing, or belong to a rival force. Then a deposed leader that never heard of its successor hands in a post that had failed.
The bridge now also leaves out the entries that marks of past terms show to have been replaced, by the rule that a survivor uses (`Mark.Replaces`).
At first it had only its own marks and the leader's. It now asks every bridge, since one that has also returned may be the only one that knows. A silent bridge delays the hand-in by 2 s.

**Now.** Nothing returns by itself. The bridge keeps such posts as stranded, and [`network recover`](../recover-command.md) saves them, marked with their first ID. That command first waits for every bridge in the map, and has each ask all the others for their marks again.
So a bridge that knows of the successor counts even if it returns last, where the hand-in gave it 2 s. A post whose entry was replaced is then doubtful, and returns only with `--also USER`.

**What is left.** If no bridge remembers the successor's term, the deposed leader's last posts count as saved, and the command saves them.

**Why no design helps.** Take two runs, which end with the same force. In the first, the leader syncs an entry, hears that a follower has it too, acknowledges it, and loses power before it writes anything more. In the second, it syncs the same entry, is cut off and loses power, and the other two elect a successor that replaces the entry.
In both runs the other two disks, and every mark of the later term, are then destroyed. All that remains is the same in both. To leave the post out loses an acknowledged post that a sound disk still has, and to save it brings back a send that had ended unknown or, if another payload took its key, failed.
Only a second sync on the leader before each ack could tell the two apart, and it would only move the question to the follower: its disk is the same whether or not the leader's ack followed, and it may be the one disk that is left.
Saving is the lesser harm, and the promises allow it: a send that ended unknown may be saved. The post is marked, the operator sees it counted before `--yes`, and it stays out if its key names another payload in the new epoch.

**Tests.** `TestAFailedPostStaysOutIfOnlyAnotherReturningBridgeKnowsThat` now has the deposed leader return first.

**A second reader,** a model, agrees for the two runs above, in which the survivor is older than the entry. The sender's attempt stays open through the change of term, so its send ended unknown, and may be saved.
But the limit is wider than the argument. The second rule under "Fix" went with the hand-in: an entry is now due even if the survivor had applied a later time, unless a mark of the very next term is left. That rule could tell those histories apart.
Its loss breaks no promise, and putting it back could keep back a post that a rollback or damage had taken from the survivor.
