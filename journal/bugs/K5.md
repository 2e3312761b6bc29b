# Saved messages are lost, and their numbers used again, when every record of them goes back

**State:** partly fixed

It was known from [the work on rollbacks](../rollbacks.md), and model-run testers reproduced two of its five cases.

| case | state |
| --- | --- |
| Data folders go back by a few seconds | [Fixed](leads-K5-two-data-folders-go-back.md) |
| A replacement trusts a rolled-back disk | [Fixed](leads-K5-replacement-trusts-rolled-back-host.md) |
| Nothing tells the operator | Fixed where a bridge has proof. It keeps that beside its map, `status` says so, and `network check` fails until the shard is forced. |
| Whole hosts go back to snapshots: all three, or two while the third has heard nothing since | Open |
| Virtual machines resume with old memory | Open |
| Three hosts lose all, and start from a map older than the first `network check` | Open |
| Nothing tells the senders | Open |

## Why the seats cannot tell

Take two runs that are the same until the snapshots are made. In one, the hosts then lose power, and start later. In the other they go on, save a message, and are put back. At the next start every
byte on the three hosts is the same in both runs, and so are their clocks and all that they say to each other. So the seats do the same in both. They must go on in the first, since a power cut needs no
operator, and so they go on in the second. With old memory the first run is a pause, and with empty hosts it is the network's first start.

Only a record on another machine parts the runs. Waiting for one at every start would stall a network of three bridges for good, and a peer's word can be made up.
Bridges outside the shard have such a record only for channels that they follow, and show it only once the shard feeds them again. That is the proof above.

## The senders

An acknowledged send has returned, so no call is left to answer. A client could compare each ack with its last in that channel, and warn of a later time with no higher `seq`. That misses a sender
that stays quiet or has been overtaken, so its silence would prove nothing. It is not built. A sender that subscribes, or queries after its message's ID, gets a `reset`.

Tests: `TestTheCheckFailsFromProofOfARollbackUntilAForce`, and `TestThreeHostsThatGoBackWholeLoseNothing`, which is expected to fail.
