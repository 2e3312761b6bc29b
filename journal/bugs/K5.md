# Saved messages are lost, and their numbers used again, when every record of them goes back

**State:** a limit. Every disk that held the messages has lost them.

It was known from [the work on rollbacks](../rollbacks.md), and model-run testers reproduced two of its five cases.

| case | state |
| --- | --- |
| Data folders go back by a few seconds | [Fixed](leads-K5-two-data-folders-go-back.md) |
| A replacement trusts a rolled-back disk | [Fixed](leads-K5-replacement-trusts-rolled-back-host.md) |
| Nothing tells the operator | Fixed where a bridge has proof. It keeps that beside its map, `status` says so, and `network check` fails until the shard is forced. |
| Whole hosts go back to snapshots: all three, or two while the third has heard nothing since | Fixed by [marks](../marks.md). The shard stalls, and `status` says why. |
| Virtual machines resume with old memory | Fixed. A jump of the clocks counts as a restart. |
| Three hosts lose all, and start from a map older than the first `network check` | Fixed by marks. |
| All that was saved since the snapshots was saved in the last second | Narrowed to milliseconds by [early marks](#the-last-second). |
| Nothing tells the senders | A limit, below. |

## Why the seats cannot tell

Take two runs that are the same until the snapshots are made. In one, the hosts then lose power, and start later. In the other they go on, save a message, and are put back. At the next start every
byte on the three hosts is the same in both runs, and so are their clocks and all that they say to each other. So the seats do the same in both. They must go on in the first, since a power cut needs no
operator, and so they go on in the second. With old memory the first run is a pause, and with empty hosts it is the network's first start.

Only a record on another machine parts the runs. This entry once concluded that nothing could be done, since waiting for such a record would stall a network of three bridges. That was the wrong guess:
a start can wait for half of however many other bridges there are, which on three is none.

## The limit

Marks move the same argument out to the bridges that answer. If none of them has a mark beyond the snapshots, every byte that the seats can learn is again the same in both runs. That is so in four cases.

- The network has three bridges, or the others went back too.
- The messages were saved in the last milliseconds, or while the shard was cut off from the other bridges. Only storing the mark before the ack would change that, which would make every ack depend on bridges outside the shard.
- The bridges that have the mark are in the half that does not answer. They [prove the rollback](copies-returning-mark-proves-nothing.md) when they are back.
- A machine resumes with old memory, and its clocks show nothing: they are not set, or both are put forward by under 30 s. To itself and to the other seats it has then been paused.

## The last second

A mark used to leave the shard only at the feeds' next tick. Now a leader also sends it to one bridge outside the shard as it applies the entry, at most once in 20 ms. Any one mark that is later than the snapshots is enough.
On four real bridges on one machine, three hosts were stopped as soon as the only post since their snapshots had its ack, and were put back. Before the change the shard went on silently in 8 of 8 runs, and after it in none of 8.

It costs one small frame for each such mark, and the ack waits for nothing. That is also why it only narrows the case. The mark can be lost on its way, wait behind a busy bridge's other work, or reach a bridge that dies within a tick.
The hosts that are left then hold the same bytes as if the post had never been made. Holding the ack until the mark is stored was not built: with one outsider, its failure would either stop all saving, or need a timeout that opens the same hole.

`TestEarlyMarksGoToTheOutsidersThatAnswerInTurn` covers the choice of the bridge and the pace.

## Why no design ends it

In each case that is left, every disk that held the message has gone back to before it. So nothing can keep the message, and the question is only whether a bridge can notice.

Promises 1 and 8 have two holders acknowledge a send, and go on after a power cut. Take a world in which the hosts lose power at their snapshots, and one in which they acknowledge a post and are put back before anything that they sent afterwards has reached another bridge.
Every bridge has the same bytes in both, and the shard must go on in the first. On three bridges that is always so.

The only way out is that no such moment exists: a bridge outside the shard stores the mark before the ack. That is another promise, with a third sync in every ack, and it still saves no message.
With four bridges, the loss of the one outsider would stop all saving, against promise 8. With five it needs [witnesses that vote](../marks.md), and a shard that is cut off from them stops.
So from five bridges on, the silence about the last milliseconds is a trade and no impossibility, while the loss is one. `TestWhatMarksCannotShow` has the same model as the test that was expected to fail, which has gone.

## The senders

An acknowledged send has returned, so no call is left to answer. A client could compare each ack with its last in that channel, and warn of a later time with no higher `seq`. That misses a sender
that stays quiet or has been overtaken, so its silence would prove nothing. It is not built. A sender that subscribes, or queries after its message's ID, gets a `reset`.

Tests: `TestThreeHostsThatGoBackWholeStallUntilTheyAreForced`, `TestABridgeThatMissedTheColdStartProvesTheRollbackByItsMark` and `TestTheCheckFailsFromProofOfARollbackUntilAForce` on real processes, and
`TestHostsThatResumeWithOldMemoryCallTheRoll` in the simulator. `TestWhatMarksCannotShow` has the limit in the model.

**A second reader,** a model, agreed for three bridges, for all hosts going back and for resumed memory. The last milliseconds and a cut-off shard are trades for availability. Nothing shows that senders cannot be told.

**Cost of 0.8.2's fixes together,** against 0.8.0, in three runs each in turn. `BenchmarkSaveFlatOut` saved 40,800 to 42,400 posts a second, against 36,200 to 42,700. In `BenchmarkSaveAt3000` the 99th percentile of acks was 5.2 to 7.7 ms, against 5.9 to 6.0.
Those benchmarks run seats without bridges, so they leave out the sending of early marks, and signed receipts.

**A second reader,** a model, checked the argument again for 0.9.0, by reading. It holds wherever every disk with the message has gone back, and the entry rightly calls the silence about the last milliseconds a trade.
It did not cover a follower that had logged the post and had not gone back, since the new history overwrote that copy. [That has been fixed](raft-overwrites-logged-post.md).
