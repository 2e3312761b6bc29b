# A peer that slept past its grant's end lost its signals, watches and followers

**State:** fixed

**Found** by a model-run tester. An HTTP stream went on with messages, but never got a signal again, in 12 of 12 runs.

**Cause.** Listeners, watches, followers and tails ended at the backend's first stale answer, while subscriptions waited longer. The stream dropped the listener's denial.

**Fix.** They now end only at an answer that comes 5 s into the appeal. A stream or a watch also listens again to a channel that it still has.

**Cost.** A peer that returns without a good grant reports `denied` for those up to about 7 s later.

**Test.** `TestWhatLastsOutlivesAllThatASubscriptionDoesAfterASleep`.
