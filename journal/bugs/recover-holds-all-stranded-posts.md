# `network recover` held every bridge's stranded posts in memory

**State:** fixed

**Found** by a model-run reader, as a lead.

**Cause.** The command fetched all posts from all bridges, and only then sorted and judged them. So it held each text once for every bridge that had it.

**Fix.** It has each page judged as that arrives, and keeps of a post only its names, first ID and two digests. To save, it fetches the pages again. Bridges list by first ID, which is the order of saving, so it holds one page of each bridge.
A post that a bridge no longer lists has been saved, deleted or given up meanwhile, and is passed over.

A temporary file would have spared the second fetch, but would have put users' text on the operator's disk.

**Cost.** The saved posts cross the link once more, and the bridges are listed one after another. A bridge that fails while its posts are being saved now ends the command, which can be repeated. The list still takes a few hundred bytes for each post, by arithmetic.

**Tests.** `TestAListedPostHoldsOnToNoneOfItsFrame`. `TestALargeRecoveryKeepsItsOrderThoughItsLeaderIsKilled` has several pages.
