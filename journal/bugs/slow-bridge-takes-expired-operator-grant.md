# A slow bridge without a quorum takes an operator's expired grant

**State:** open

**Found** by a model-run tester, by reading, and since reproduced. The grant's holder can inspect that bridge, which shows counters, users and heads, but no payload.

**Cause.** A bridge that has reached no quorum since its start judges guests by its own clock. It cannot tell two histories apart: its clock is right and the grant is current, or its clock is slow and the grant has ended.
Refusing both would keep an operator who has only a grant from looking at a stalled network.

An erasure could be judged by that clock too, if the bridge had its revocations before it had the time. That now waits for the network's time.

**Test.** `TestASlowBridgeWithoutAQuorumRefusesAnOperatorsExpiredGrant` is expected to fail.
