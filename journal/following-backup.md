# A backup that follows

**The problem.** A backup was a full local copy of one bridge at one moment. With all three hosts of a shard lost, everything since was lost too, and deleted text stayed in it for good.

| option | verdict |
| --- | --- |
| A learner that is never seated | The leader drives a learner, and the map must list it. A backup would need the offline key and an open port, and would hold a key that peers trust for seals. Not built. |
| Replay the tail into a store | The tail has no chain marks, gaps or tombstones, so cursors would not survive a restore. Not built. |
| Ship the log | An absence longer than the log needs snapshots anyway, so it would be two mechanisms. Not built. |
| Pull the learner's snapshots, with a grant | Chosen. |

The sender, the stream, the staging and the check are the learner's own code. Only the direction of the dial and the last step differ. Any holder can serve it, once a quorum has confirmed that holder current, so a change of leader does not end the link.

Four things had to differ from a plain repeat of the refill. All were found by reading, and none was measured.

- A snapshot begins with the receiver's mark for every channel. The seat now remembers them between rounds, so they cross the link once. It still looks through its channels twice a round, which is why the backup rests ten times as long as a round took, from 1 to 5 s.
- Installing a snapshot asks for a purge of the newest 70 minutes of messages, since a seat's log may have held deleted text. A backup has no log, and installs without that.
- A receiver that is ahead makes a seat doubt its own data. An outsider's word must not do that, so it only gets the error. The backup then keeps its copy, which may be the only one of what a rollback has lost.
- After a force, a learner discards its copy. A backup would be empty just when its shard is weakest, so it first writes the spare that a seat does, and a restore takes that back.

At first it dropped the copy from before a force as soon as the new one was whole, since a force is the operator's word that the rest is given up. That was wrong: [it destroyed the only copy](bugs/backup-follows-lossy-force.md) of messages that the operator had never been told of.

**Measured,** in one run with three bridges, the senders and the backup sharing two cores, and no delay. In 40 s, 69,380 posts of 1 KB went half to 20 busy channels and half to 34,857 new ones.
The backup's lag had a median of 0.9 s and reached 5.0 s. A first copy of all that took 2.0 s, and a restore exported the same messages. Larger shards were not measured.

A model-run tester later made one run over 300 ms round trips, under light load, with eight kills in mid-copy. The lag was then sampled at 1 to 5 s, since the rest counts the round trips as work, and the restore exported the same 91 MB.
On a 128 MB disk that was filled up, a deletion still reached the copy, and it caught up once there was room. A flipped byte in a table or the manifest ended it with its advice, and one in its write-ahead log was fetched again.
