# During an upgrade, one write to state held up all of a client's posts to that shard

**State:** fixed

**Found** by a model-run tester. With two of three bridges upgraded from 0.8.4, a TypeScript post in another channel still waited after 30 s.

**Cause.** The refusal has the code `UNAVAILABLE`, which both senders took for a shard without a leader. They then repeated only their oldest send.

**Fix.** Senders know that refusal by its words, which every release shares, and hold only its own lane. In TypeScript the write shows the reason.

**Cost.** The first words of that refusal are now part of the protocol.

**Test.** `TestAWriteThatMustWaitForAnUpgradeHoldsUpNoOtherChannel`, and its twin in `sender.test.ts`.
