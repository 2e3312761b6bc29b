# A bridge whose virtual machine resumed had posts saved under expired grants

**State:** fixed

**Found** by a model-run tester. After a pause of 8 s, a third of the peers that dialled it posted over 5 s after their grants had ended.

**Cause.** Only the sender's own bridge judged a grant's end, by a clock that had stood still.

**Fix.** The warrant names the right's end, and the home's bridge turns an attempt away from a second after that. That left [reads](clocks-resumed-bridge-serves-expired-grant.md) and [a paused leader](clocks-paused-leader-saves-under-expired-grant.md).

**Test.** `TestAHomeStopsASendWhoseBridgeHasMissedTheGrantsEnd`, seen failing.

**Cost.** 7 bytes in each attempt between bridges.
