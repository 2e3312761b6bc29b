# The collapse of `commonhall`

Each question was written before its machines were started.

1. **What is the smallest network that collapses, and which part of the load does it?** One machine's packets cost a third of a real host's, and its hosts share one kernel.
   So this takes real hosts: a sixty-fourth, with 15,625 peers on six four-core hosts and three bridges, in three regions. The bridges get two cores, which makes their hosts about as busy as an eighth's.
   Three such networks play side by side, so that each comparison has three runs in turn. Markers, typing, watches and gateways are changed one at a time.
2. **What does each change gain on those hosts, against its parent?**
3. **What does the bare program of the same traffic need for a return there?** That is the limit.
4. **At an eighth, does either load still collapse after the changes, and what did they gain against the build before and 0.9.0?** A sixty-fourth has two shards, so it shows nothing that grows with their number. That takes 24 three-core hosts of bridges and 46 four-core hosts of peers.
5. **Where does the whole million's time go now?** The changes to a return are aimed at 128 shards, which nothing smaller has. The bare program plays on the same 486 hosts.
