# The collapse of `commonhall`

Each question was written before its machines were started.

1. **What is the smallest network that collapses, and which part of the load does it?** One machine's packets cost a third of a real host's, and its hosts share one kernel.
   So this takes real hosts: a sixty-fourth, with 15,625 peers on six four-core hosts and three bridges, in three regions. The bridges get two cores, which makes their hosts about as busy as an eighth's.
   Three such networks play side by side, so that each comparison has three runs in turn. Markers, typing, watches and gateways are changed one at a time.
2. **What does each change gain on those hosts, against its parent?**
3. **What does the bare program of the same traffic need for a return there?** That is the limit.
