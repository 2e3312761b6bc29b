# A sender's posts were saved out of order across its restart

**State:** fixed, apart from a limit

It was a documented exception, which model-run testers then showed in [Go](record-K4-order-across-restart.md) and [TypeScript](phones-K4-order-across-restart.md). A post is held up on its way, its process is killed, the next run posts, and the first arrives: history has `0 2 1`.

**Cause.** An attempt can be saved for 3 s, or 15 s from TypeScript. What kept later sends behind it was in the sender's memory, and died with it.

**Fix.** Each attempt names its run, that run's age, and the group time at which it was made. Once a channel has a send from one of a user's runs, the leader turns away what the user's other runs attempted before that one began. It goes by the user, so it also holds for a client with no storage and a new key. Followers learn the runs from the log. A seat that has restarted or taken a snapshot turns away all attempts from before what it knows. Only the leader judges, so mixed releases still apply a log alike.

Holding a new run's first sends until the old attempts have lapsed would have broken the 5 s. Letting only the user's newest sender save would have starved a far device.

**Cost.** A second device that lives repeats the attempts that it had under way when the other began: one round trip. An attempt has about 20 more bytes.

**The first version** dated a run by the home's time alone. Senders go by the network's, so at a home with slow clocks the old attempt still looked new. A run is dated by the later of the two.

**The second fix.** The old attempt still passed if its sender's time was ahead by more than the restart took. Each attempt now also names the latest time that its sender has had from the home, in an ID or in an answer that turned it away. For two minutes after another run has begun, an attempt passes only if that time is not from before the beginning. No sender's clock enters into it.

A dead run's first attempt and a new run's look alike without a clock. So the cost is one round trip for a run's first send to a channel in which another of the user's runs has lately begun. The added field takes 8 bytes.

**What is left.** The sender's clock still decides for an attempt that is held up for over two minutes, at a leader that missed the next run's send because it restarted, and where a sender, bridge or leader is older than 0.8.2. Those of release 0.3.0 do not take part at all.

**Tests.** `TestARestartedLeaderLetsNoDeadRunsAttemptPass` is expected to fail. The others are `TestAClockThatWasAheadLetsNoDeadRunsAttemptPass`, `TestAnEarlierRunsAttemptIsNotSavedBehindTheNextRunsSend`, `TestEveryLeaderTurnsAwayAnEarlierRunsAttempt`, `TestAHomeWhoseClocksAreBehindTurnsAwayAnEarlierRunsAttempt`, and `keys.test.ts`.
