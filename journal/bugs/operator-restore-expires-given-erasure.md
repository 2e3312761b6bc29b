# A restore that undid a retention brought deleted and erased messages back

**State:** fixed

A model-run tester erased a user, set a retention that was too short, turned it off, and restored a backup beside a silent bridge. The user's five posts were served. The same was known of ordinary deletions from the design, as N27.

**Cause.** A set of deletions forgot a tombstone or an erasure as soon as the shard's present cutoff had passed it, though a backup can still have the message.
Here the survivor forgot the erasure that the force had just given it, by the cutoff of the epoch that the force was about to end.

**Fix.** Retention no longer makes a set forget. An erasure stays as it is. A tombstone is replaced by a trace, which has the message's ID and a salted hash, and no user, channel or send key.
Traces are merged like tombstones. The pass through the messages that serves erasures also finds the messages of traces, before the epoch begins or when a late bridge tells of them.
The hash keeps a trace from deleting another message that has the same time in another history.

**Weighed and left.** Giving the erasures again after the map would have kept no user's own deletion. Keeping whole tombstones would have kept who posted where for longer than the retention.

**Cost.** Under a retention, a set now grows with every deletion, as it does without one, and an erased user's name stays in it. No format changed: an earlier release takes a trace for the erasure of nobody, and lets it expire.
Nothing can bring back the tombstones that earlier releases have forgotten.

**Tests.** `TestARestoreThatUndoesARetentionUndoesNoDeletion` failed first. `TestRetentionLeavesOneNamelessTraceOfATombstoneAndKeepsErasures` shows what stays.
