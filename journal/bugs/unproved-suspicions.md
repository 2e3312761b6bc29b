# Seven faults that readers of the code suspected

**State:** fixed

Model-run testers found these by reading. Each was then shown by a test, and mended.

- After a failover, a TypeScript client [noticed a rollback late](typescript-level-rollback-noticed-late.md). While bridges were split, it also kept closed channels joined at its standby.
- If a TypeScript app repeated a write to state that had failed or been cancelled, that won over a later write. The repeat now waits for later writes, and writes nothing once one is saved.
- Cutting out a damaged table [dropped records that a thin spare relied on](thin-spare-loses-pinned-records.md).
- Under retention, a refill that was stuck on a damaged table [cost its bridge all its data](refill-damage-costs-the-store.md).
- A follower with a full disk [got no entries](store-full-disk-behind-log-stops-reads.md) while the third seat was heard but synced nothing.
- On a busy bridge, a read's answer [passed an earlier rejection](answer-passes-rejection.md).
