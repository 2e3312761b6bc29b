# A Go peer whose grant lapsed twice within 30 s lost its subscriptions

**State:** fixed

**Found** by a model-run tester who checked the clients' record against the promises.

**Cause.** A channel is tried once more after the backend's answer. That try was remembered for 30 s, so the next lapse ended the channel.

**Fix.** A fresh grant that follows one that has expired forgets the tries.

**Cost.** By reading, two lapses within 10 s can still end a channel. That needs grants of under 10 s.

**Test.** `TestASecondLapseSoonAfterTheFirstIsSurvivedToo`, which failed first.
