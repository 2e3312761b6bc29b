# Posts that were saved just after the hosts woke were deleted after half the retention

**State:** fixed

A model-run tester of the core moved three bridges' wall clocks on by 8 hours, as a sleep does. A post made 25 s later was gone after 71 s, under a retention of 120 s.

Group time doubts a step for a while, so the post had an old stamp. The time that retention goes by then ran at twice the real speed to catch up, over old and new messages alike. Any clocks that were wrong and put right did the same.

That time never runs faster than the monotonic clock any more. The log notes how far it lags and since when, and it makes the lag up in one leap after a whole retention, when all that is left is stamped that far ahead of it.
By reading, two more ways to be early went with it: a follower's age ran at full speed while its leader's was slowed, and group time that was ahead ran at full speed while the shard had no leader.

The cost: messages from before a sleep or an outage are late by all of its length, where twice the speed made some of it up. A network that runs a third of the day keeps messages three times as long. `Batch` and `Progress` have two more fields.

The post is still stamped early, unless [the kernel has counted the sleep](clocks-sleep-is-not-counted.md): see [K9](K9.md). Tests: `TestAPostJustAfterTheHostsWakeIsKeptForTheWholeRetention`, and `TestNoClocksExpireAMessageEarly` for random steps, sleeps and restarts.
