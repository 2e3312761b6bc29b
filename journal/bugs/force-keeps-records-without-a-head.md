# A seat kept, through a force, the records of a channel whose head it had lost

**State:** fixed

**Found** by a model-run second reader of [the fix that keeps posts through a force](aged-force-stalls-for-whole-refill.md), and shown in a store whose head a test had deleted. No release had it.

**Cause.** The check and the dropping both go from head to head. A spare with an old note can have lost a table of heads. That channel's records then stayed unchecked, with those that the force had lost among them.

**Fix.** A copy with a stretch that belongs to no channel is not kept.

**Cost.** The check reads the keys of all stretches once more.

**Test.** `TestASeatKeepsNoRecordOfAChannelWhoseHeadItHasLost` failed first.
