# With one shard down, another whose time leaps ahead ends current grants

**State:** fixed

**Found** by a model-run tester of [the fix for a resumed bridge](clocks-resumed-bridge-serves-expired-grant.md), which causes it. One of three shards was down, and all seats of another leapt an hour, monotonic clocks included. Sound bridges denied 8 of 8 streams and 104 posts.

**Cause.** A recount leaves the silent home out, and takes the later of the two times that are left.

**Fix.** A later time is in dispute unless most of the network's homes, and at least two, have reached it. That also covers networks of one or two shards.
The bridge then goes by all bridges' wall clocks, for which it asks with a stamped ping (`feed/witnesses.go`). It keeps the earlier time if more than half of those that answer agree on one.
A seat of the later home that does not answer counts for that home, so a paused group that hears only one of those seats cannot outvote it. Each new leap discards the answers, since they may have stood still with the bridge.

**Not chosen.** Always taking the earlier time would prolong grants at a bridge that was paused together with one shard.

**Without a majority,** the later time used to win. Take six bridges and two shards. In one run, three bridges' clocks leap an hour. In another, all six are paused for an hour, and only those three get their clocks put forward.
Every node sees the same in both, but a grant is current in the first and has ended in the second. Only `unavailable` is right in both.
So the bridge now keeps both times until a majority backs one. It serves by the later, and denies only what has ended by the earlier too.
A peer that holds a grant which ends in between, and has not renewed it, is sent away as `unavailable` (`roster/dispute.go`), before a heartbeat can tell it the later time. Operators, erasures, revocations and following backups get the same answer.
Answering each request by itself was not chosen: a peer that has heard the later time drops the grant as expired. The price is that such a peer cannot use its other grants meanwhile.
A bridge of 0.8.3 tells no clock, so the fix needs most bridges to be upgraded.

**Cost.** One ping to each bridge for a recount, and every 5 s during a dispute. If no majority answers at once, a recount in dispute takes a second.

**Tests.** `TestOneHomeThatLeapsBesideSilentOnesEndsNoGrant` and `TestWitnessesFromBeforeAPauseProlongNoGrant` fail without the fix. `TestBridgesThatWerePausedTogetherNeedAMajorityToKeepTheirTime` has the other side.
The first used to cut the bridge off from all but the home that leapt. That is the very input of `TestAResumedBridgeHandsOnNothingNewUntilItKnowsTheTime`, which demands the opposite, so now only the other homes' quorums are down.
`TestAHomeThatLeapsWithHalfOfAllClocksEndsNoGrant` and `TestAGrantInDisputeIsNeitherServedNorDenied` have the case without a majority.
