# A peer that was welcomed while the clocks were ahead took nothing from its relays

**State:** fixed

**Found** by a model-run tester of [the last fix for K7](K7.md), which causes it. Three bridges' clocks were 8 hours ahead for 19 s, and the leader was frozen meanwhile.
Once the clocks were right again, 9 of 24 peers threw away every message from a relay. Bridges made 625 repairs in 25 s, and a tenth of the deliveries took over 1.1 s, where they take 0.01 s.

**Cause.** A gap that has not ended reaches to the home's trusted time, which can go back. The peer kept the gap until its next welcome, so all posts of the next 8 hours lay in it.
A young bridge's `started_ms` had the same mistake. After a cold start with two clocks 10 minutes ahead for 6 s, 0.8.3 made 660 repairs, and the fix none.

**Fix.** A welcome shuts out only what was saved before it, by the network's time as the peer now knows it. The same run then had no such peer, and 31 repairs.

**Cost.** If a shard's stamps are ahead of the network's time, a welcome no longer shuts out its lost messages. A join never did.

**Test.** `TestAWelcomeFromClocksThatWereAheadShutsOutNothingLater`, seen failing.
