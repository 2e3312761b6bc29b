# After a restore, erased text was served for as long as one pass for each erased user took

**State:** fixed

**Found** by a model-run tester of the store, on the real programs.

**Cause.** [The repeat](K12.md) looked through the whole shard once for each user who had ever been erased. With 600 of them and 400 MB that took up to 51 s.

**Fix.** One order names up to 10,000 users.

**Cost.** The text is still served during that one pass, which grows with the shard.

**Test.** `TestAllErasuresAreRepeatedInOneOrder`.

**Since then.** That test went in a8dfc1a6, when [one set of deletions](../deletions.md) replaced this code.
