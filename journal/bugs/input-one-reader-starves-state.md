# One user's reads of state made other users' reads fail

**State:** fixed

A model-run tester kept 6,000 reads open that each looked at 2,000 entries. Others' reads failed, and their followers were 22 s late.

**Cause.** A seat had one queue in the order of arrival, which knew neither users nor rows.

**Fix.** The payer who has lately cost least goes first, and a request that has waited for a second is refused with a hint. A congested bridge's passes go to users, and not to links. [The design](../state-reads-under-load.md) has the measurements and the cost.

**Test.** Those of `internal/bridge/turns`, and `TestOneUsersDevicesLeaveACongestedBridgesPassesToOthers`.
