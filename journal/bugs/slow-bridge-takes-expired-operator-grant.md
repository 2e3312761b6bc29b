# A slow bridge without a quorum takes an operator's expired grant

**State:** fixed

**Found** by a model-run tester, by reading, and since reproduced. The grant's holder can inspect that bridge, which shows counters, users and heads, but no payload.

**Cause.** A bridge that has reached no quorum since its start judges guests by its own clock. It cannot tell two histories apart: its clock is right and the grant is current, or its clock is slow and the grant has ended.
Refusing both would keep an operator who has only a grant from looking at a stalled network.

An erasure could be judged by that clock too, if the bridge had its revocations before it had the time. That now waits for the network's time.

**What failed.** We built a bridge that judges guests by the later of its own clock and the group time that its seats have stored. In three runs of three, it refused the test's grant if a post had been saved, and still took it in the test itself, which posts nothing.
It cannot catch a grant that ends after the last stored time. It also refuses a grant that is current by the machine's clock, so it would shut out a rightful operator once clocks that ran fast have been put right and the network is stalled. It was not kept.

**Fix.** The two histories are indeed the same for a grant, but we were wrong about the operator. No command has only a grant: each signs a new one with the folder's issuer key, or has the network's key. Whoever holds the issuer's key gains nothing by an expired grant, so for them the date does not matter.
A command without the network's key therefore shows a **presence**, which is the issuer's signature on the key of that one link. A bridge that does not know the time answers an `Inspect` only after a mandate or a presence, and tells any other guest that it is unavailable.

**Cost.** A program of one's own that has only an operator's grant cannot inspect a bridge that has reached no quorum since its start. Nor can a command of 0.8.4 in a folder without the network's key. `/status` at the admin address still answers.

**Tests.** `TestASlowBridgeWithoutAQuorumRefusesAnOperatorsExpiredGrant`, which failed first, and `TestAFolderWithOnlyTheIssuersKeySeesABridgeThatHasNoQuorum`.
