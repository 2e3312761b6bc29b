# After a rollback, a relay handed a peer a lost message from just before that peer joined

**State:** fixed, but for a rollback that no bridge can tell from a power cut, which is a limit

It was a documented exception, and a model-run tester of the core reproduced it with an honest relay (`core-K7-relay-replays-lost-message`). The `reset` followed.

**Cause.** Seals on lost messages still verify, and a peer takes from a relay what is up to 5 s older than its last join.

**Fix.** Hosts that go back restart their bridges. So a bridge in its first 10 s tells each peer when it started, and the peer takes nothing older from a relay.
It costs only the peers of a bridge that has just started, which fetch such messages from it.

**What failed.** Refusing all that is older than the join, and asking the bridge for it at once, would cover every case. But then one plain fault made delivery late
in three of the simulator's tests at 300 ms, where it took up to 6.1 s. Those messages are the ones in flight at any failover.

**Marks.** A bridge that kept running has the shard's [mark](../marks.md), so the shard now stalls until it is forced. A peer takes no run of an earlier epoch from a relay.

**The limit.** If the rollback passes for a power cut ([K5](K5.md)), a peer that joins a bridge which kept running, within 5 s of the lost message, can still get it from a relay. Its `reset` follows within about 10 s.
The peer sees a sealed message from just before its join, exactly as at any failover, and no bridge knows better at that moment.

**Tests.** `TestOnlyTheBridgeBringsWhatIsFromBeforeItStarted`, `TestAYoungBridgeSaysWhenItStarted`, `TestThreeHostsThatGoBackWholeStallUntilTheyAreForced`. `TestARelayBringsWhatWasInFlightAtAJoin` has the other side of the limit.

**A second reader,** a model, found a failed attempt here, but no proof. Refusing older messages only after a home's cold start has not been weighed.
