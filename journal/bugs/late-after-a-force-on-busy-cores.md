# On a swamped machine, readers are late after a force, and so are TypeScript clients that store in files

**State:** open

**Found** by [the audit](../the-last-audit.md) and by [a model-run tester](../the-last-check.md), while the machine's load was 120 to 230 on 32 cores. Nothing was lost.

- In `rollbacks-fed`, `tails-restored` and `tails-rolled-back`, thousands of deliveries came over 5 s after their shard was back. Most of the listed ones were to TypeScript clients. With seven cores each, all three held on the same seed.
- In three of the tester's six records, 435 deliveries took up to 14.5 s. Each had a TypeScript client with a `FileStorage` at one end. With those files in memory, one seed held and another still missed.
- [With 0.11.2,](../the-sweep-of-0.11.2.md#the-audit-again) `rollbacks` and `gateways-rolled-back` had deliveries of up to 14 s even on a mostly idle machine with their files in memory, and 0.11.1 failed `rollbacks` too.
  That is at 200 posts a second, of up to 128 KiB, which every such client gets and stores.

**Cause.** Not traced. The clients' own syncs on a shared disk explain only a part.

**Test.** None has a force. `test/known/run K31` shows a TypeScript client that is late on a swamped core, and is expected to fail.
