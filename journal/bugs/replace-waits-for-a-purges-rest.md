# Replacing a running bridge can wait two minutes for its next purge

**State:** open

**Found** by the audit's `phones-operated`, with seed 41977. `network replace` had moved all seats, and was waiting for the old bridge to delete its copy. The audit ends any command after a minute, so the scenario stopped. Nothing was lost or late.

**Cause,** by the times of the bridge's files. It had purged 120 MB in 0.8 s just before, and so was [resting](../purge.md#the-rest-between-purges) for 80 s. The command itself allows five minutes.

**What would mend it.** A bridge with no seat has no work to protect, so it need not rest. That has not been built, and there is no test.
