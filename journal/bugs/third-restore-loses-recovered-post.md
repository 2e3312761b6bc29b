# A third restore under a retention lost a post that had just been recovered

**State:** fixed

**Found** by a model-run tester, on the real programs, and in 0.11.1 too. A backup from before a post was restored, then one that had the post under its first ID, which had expired by then, and then the first again. A recovery followed each.
The last one did not list the post, which the shard had served 8 s before.

**Cause.** The copy that was given up had the post twice: under the expired ID, not yet swept, and under its recovered one. The stranded posts keep one entry for a post, and kept the first that they met. That one was then dropped as expired.

**Fix.** Of two saved copies of a message, the one with the later time counts, in whatever order and files they come. Writes to state are ranked as before, since one of their copies can be erased.

**Cost.** Eight more bytes of memory, and their padding, for each stranded post. No format changes.

A second reading found no harm in it, and left [two narrow suspicions](../leads.md#left-by-the-testers-of-0112).

**Tests.** `TestOfTwoSavedCopiesOfAPostTheLaterIsKept` failed first. The tester's script failed 3 of 3 runs before, and holds.
