# Beside a vacant seat, a leader that had been paused saved posts under expired grants

**State:** fixed

**Found** by a model-run tester. Posts were saved 7.4 s after their grants' end.

**Cause.** The warrant's end was checked on arrival, by the bridge's network time. The paused bridge kept the lead, so both checks used a clock that had stood still.

**Fix.** The desk checks it just before the log, by the shard's trusted time less any lead that the shard is known to have over the network.

**Cost.** An attempt that waits in the leader's queue until a second after its grant's end is sent again.

**Test.** `TestAHomeStopsASendWhoseBridgeHasMissedTheGrantsEnd`.
