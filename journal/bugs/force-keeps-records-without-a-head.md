# A seat kept, through a force, the records of a channel whose head it had lost

**State:** fixed

**Found** by a model-run second reader of [the fix that keeps posts through a force](../kept-posts.md), and shown in a store whose head a test had deleted. No release had it.

**Cause.** The check and the dropping both go from head to head. A spare with an old note can have lost a table of heads. That channel's records then stayed unchecked, with those that the force had lost among them.

**Fix.** That design was undone. Its patch has this mended.

**Cost.** A force [waits for a whole copy](aged-force-stalls-for-whole-refill.md), as in 0.11.1.

**Test.** The patch has one, which failed first.
