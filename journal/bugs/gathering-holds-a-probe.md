# A busy leader kept a returning follower waiting

> **Not in.** Gathering belongs to [the unreleased work](../unreleased-work.md), and is not in the product yet.

**State:** fixed before any release had it

**Found** by a model-run tester who traced the slow runs of `BenchmarkRefill`. Eight refills of ten took under 5 s, and the others 14 and 28 s. In the one that was logged, the transfer was as quick as ever, and began 11 s late. The shard had only two copies meanwhile.

**Cause.** A leader that gathers sends holds back each append without entries, since the next entry will tell of the commit too. It let them go only at a moment when it was not gathering, and a steadily busy shard has no such moment.
But the repeat of a large probe is an empty append as well, and that follower gets no entry until it has answered.

**Fix.** What is held back leaves when the next entry is due, whether or not more sends are gathered then. Fifteen refills of the same size then took 2.1 to 3.0 s. The held probe was found by reading, and was not observed in a slow run itself.

**Test.** `TestAnEmptyAppendLeavesThoughTheShardIsNeverIdle`, which failed first.

**Since then.** That test went in 518c9a57, with [the unreleased work](../unreleased-work.md). Commit f05bfba8 has that tree.
