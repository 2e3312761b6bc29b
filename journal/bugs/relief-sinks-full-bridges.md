# A full bridge's peers were called to one that was just as full

**State:** fixed

**Found** in a run of `commonhall` on real two-core hosts, by counting the peers' moves by cause.

**Cause.** The seats find one of them slow by its delay, which a full bridge has too. The other two then called all its peers, however full they were themselves.
One of them got 11,000 peers, stalled, and was found slow in turn.

**Fix.** A bridge calls nobody while its own writes are over a second late, or while it has a queue and over half of the shard's peers. [Full bridges](../full-bridges.md) has the figures.

**Cost.** Beside a truly slow seat, some of its peers stay for as long as their standby's bridge is that full.

**Test.** `TestABridgeThatIsTooFullCallsNoSlowSeatsPeers`.
