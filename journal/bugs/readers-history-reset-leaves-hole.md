# History said `reset` to 0 and answered from the middle, so a poller lost saved messages

**State:** fixed

A model-run tester of the readers found it, with a channel that was quiet between two forces.

**Cause.** The range after a lost ID began at the ID's time, though the reset went back further. The reset went back that far for the reason in [K8](K8.md).

**Fix.** The range begins at the reset, always. That also mends the lead that an ID ahead of the shard's time got a reset to 0 and an empty answer.
A query with both `after` and `since` sent only the later bound, and so could miss the reset. It asks for the reset first.

**Cost.** An answer with a reset can hold IDs that sort before `after`. A query with both bounds takes one more round trip.

**Tests.** `TestAHistoryAfterALostIDGoesOnFromItsResetWithinItsTimes`. Every query of the store's fork tests checks that the range goes on from its reset.
