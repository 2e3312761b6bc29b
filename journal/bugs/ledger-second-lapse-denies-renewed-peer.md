# A Go peer whose grant lapsed twice within 30 s lost its subscriptions

**State:** partly fixed

**Found** by a model-run tester who checked the clients' record against the promises.

**Cause.** A channel is tried once more after the backend's answer. That try was remembered for 30 s, so the next lapse ended the channel.

**Fix.** A fresh grant that follows one that has expired forgets the tries.

**What is left.** With grants of 6 s, the find still shows one false denial among 40 peers. Ending both the tries and the backend's answer with their grant passed the unit test at 6 s, but the find then showed seven, so I took it back. By reading, a stall of under 5 s that ends 3 s after the grant also counts as the backend's silence.

**Test.** `TestASecondLapseSoonAfterTheFirstIsSurvivedToo`, which failed first. `test/known/run ledger-second-lapse-denies-renewed-peer` is expected to fail.
