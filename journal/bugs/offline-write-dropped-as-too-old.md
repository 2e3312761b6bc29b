# A TypeScript write that was never sent was dropped as too old to repeat

**State:** fixed

**Found** by reading the code, and reproduced by a model-run tester with a device clock that was 40 days slow.

**Cause.** After a restart, the client took a stored write's age from the time in its salt. For a write made offline, that is the device's own time, and says nothing about any attempt.

**Fix.** A write made offline is stored as unsent, and has no age. Before its first attempt leaves, the client stores it again with the network's time. That costs one more sync, and only for such writes.

**After a sleep.** The client's steady clock stands still while the device sleeps. So a write made on a link that still looked open, after a sleep of 29 days, was dated before the sleep. It was dropped at the next welcome, with or without a restart. Now no write leaves while the device's clock is over a day ahead of the steady one, which the next beat or welcome ends. A write that is made meanwhile is stored as unsent.

**Tests.** `sleep.test.ts`, whose two sleeps failed first, and "an offline write outlasts a restart whatever the clock said, and is dated when it is first sent", which failed first.
