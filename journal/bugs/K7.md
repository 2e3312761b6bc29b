# After a rollback, a relay handed a peer a lost message from just before that peer joined

**State:** partly fixed

It was a documented exception, and a model-run tester of the core reproduced it with an honest relay (`core-K7-relay-replays-lost-message`). The `reset` followed.

**Cause.** Seals on lost messages still verify, and a peer takes from a relay what is up to 5 s older than its last join.

**Fix.** Hosts that go back restart their bridges. So a bridge in its first 10 s tells each peer when it started, and the peer takes nothing older from a relay.
It costs only the peers of a bridge that has just started, which fetch such messages from it.

**What failed.** Refusing all that is older than the join, and asking the bridge for it at once, would cover every case. But then one plain fault made delivery late
in three of the simulator's tests at 300 ms, where it took up to 6.1 s. Those messages are the ones in flight at any failover.

**What is left.** A peer that joins a bridge which kept running, within 5 s of a rollback of other hosts, can still get a lost message from a relay. Its `reset` follows within about 10 s.

**Tests.** `TestOnlyTheBridgeBringsWhatIsFromBeforeItStarted`, `TestAYoungBridgeSaysWhenItStarted`. `TestNoRelayBringsWhatIsFromBeforeAJoinAtABridgeThatKeptRunning` is expected to fail.
