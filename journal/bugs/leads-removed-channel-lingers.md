# A channel that was removed from a Go subscription could linger

**State:** fixed

**Found** by reading, as two leads of model-run testers of the clients. A third, that `until` at the year 1 means no bound, was wrong.

**Cause.** `Close` keeps a subscription's lanes for their places, and `Remove` then skipped them as removed already. A `stalled` event was not tied to its lane, so it outlived `Remove`.

**Fix.** `Remove` always forgets the place. The event goes with its lane.

**Cost.** None.

**Test.** `TestAClosedSubscriptionKeepsItsPlaces` and `TestAChannelThatWasRemovedIsNotReportedAsStalled`, which both failed first.
