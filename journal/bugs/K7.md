# After a rollback, a relay handed a peer a lost message from just before that peer joined

**State:** fixed, but for a limit that no design can end

It was a documented exception, and a model-run tester of the core reproduced it with an honest relay (`core-K7-relay-replays-lost-message`). The `reset` followed.

**Cause.** Seals on lost messages still verify, and a peer takes from a relay what is up to 5 s older than its last join.

**Fix.** Hosts that go back restart their bridges. So a bridge in its first 10 s tells each peer when it started, and the peer takes nothing older from a relay.
It costs only the peers of a bridge that has just started, which fetch such messages from it.

**What failed.** Refusing all that is older than the join, and asking the bridge for it at once, would cover every case. But then one plain fault made delivery late
in three of the simulator's tests at 300 ms, where it took up to 6.1 s. Those messages are the ones in flight at any failover.

**Marks.** A bridge that kept running has the shard's [mark](../marks.md), so the shard now stalls until it is forced. A peer takes no run of an earlier epoch from a relay.

**A rollback that passes for a power cut** ([K5](K5.md)) was left. A peer that joined a bridge which had kept running, within 5 s of the lost message, could still get it from a relay.
A second reader, a model, proposed to refuse older messages only after a home's cold start. The home's gaps are more exact, since no sound message lies in one.
So a welcome now lists the gaps of the last 10 s, and the peer takes nothing of such a time from a relay. For a gap that has not ended, the bridge goes by the new term's first word, less a second.
That costs about 20 bytes in a welcome for each shard that has just had an election. It was shown on the cores alone, and not on real processes.

**If the hosts' clocks went back too,** the lost message lies in no gap. But a bridge that had heard that far has proof of the rollback by its mark. It now lists a gap without bounds for that home until the shard is forced,
so its peers take nothing from a relay that is older than their welcome. Sound shards pay nothing.

**The limit.** A bridge can welcome a peer before it has proof. Take a world in which the three hosts are paused or cut off just after they have saved a message, and one in which they are put back to before it.
Until the hosts answer again, every other bridge and every relay has the same bytes in both. The peer could hold back each relayed message until the home vouches for it again, but the hosts can go back just after that word too.
Any delivery comes after the last word from the home, so no design keeps a lost message from every reader. The peer gets its `reset`, as one does that read the message just before the rollback, and promise 11 holds.
A lost message that is dated after the welcome, by clocks that have since gone back, ends in that `reset` too.

**Tests.** `TestOnlyTheBridgeBringsWhatIsFromBeforeItStarted`, `TestAYoungBridgeSaysWhenItStarted`, `TestThreeHostsThatGoBackWholeStallUntilTheyAreForced`. `TestARelayBringsWhatWasInFlightAtAJoin` has the other side.
The gaps have `TestNoRelayBringsAMessageFromAGapOfItsHome`, `TestAWelcomeHasTheGapsThatThePeersJoinDoesNotShutOut` and `TestABridgeKnowsAHomesGapBeforeAndAfterItEnds`.
`TestAllTimesOfAHomeThatWasRolledBackAreAGapUntilItIsForced` fails without the last fix. `TestNoRelayBringsAMessageThatWasLostWithTheClocks` was expected to fail for a gap that shows no rollback, and now gives the peer that welcome.

**A second reader,** a model, agrees. Every delivery follows the home's last word, and the hosts can go back between the two, so no design keeps a lost message from every reader. The message was truly saved when the relay got it, every disk has since lost it, and the `reset` follows.
