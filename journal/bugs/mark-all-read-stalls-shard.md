# "Mark all as read" holds up a shard's posts for seconds

**State:** fixed

**Found** by a model-run tester. Three users overwrote their 2,000 read markers at once. A bystander's posts waited 2.3 to over 5 s, and on a busy machine the leader was replaced.

**Cause.** Near the limit on entries, each write looked up the names of all its owner's writes that the index lacked. That came to two million reads in the leader's loop.

**Fix.** Near the limit, the leader looks each name up once. It then keeps the number of entries that those writes add, as they are saved, fail and are indexed. A write costs two reads, and far from the limit still one. In one run of the tester's script, the slowest delivery then took 0.4 s.

**Tests.** `TestOverwritingEveryEntryAtTheLimitCostsAFewReadsForEach`, and `TestTheLimitIsExactWhileWritesFailAndTheIndexLags` against a model.
