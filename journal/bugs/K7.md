# After a rollback, a relay handed a peer a lost message from just before that peer joined

**State:** partly fixed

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

**Left.** If the hosts' clocks went back too, the lost message lies in no gap. `TestNoRelayBringsAMessageThatWasLostWithTheClocks` is expected to fail.
A bridge can also welcome a peer in the second in which it has yet to miss the home. It then knows no more than it would if the hosts were only paused, and the message sound. The peer gets its `reset`, as one does that read the message just before the rollback.

**Tests.** `TestOnlyTheBridgeBringsWhatIsFromBeforeItStarted`, `TestAYoungBridgeSaysWhenItStarted`, `TestThreeHostsThatGoBackWholeStallUntilTheyAreForced`. `TestARelayBringsWhatWasInFlightAtAJoin` has the other side.
The gaps have `TestNoRelayBringsAMessageFromAGapOfItsHome`, `TestAWelcomeHasTheGapsThatThePeersJoinDoesNotShutOut` and `TestABridgeKnowsAHomesGapBeforeAndAfterItEnds`.
