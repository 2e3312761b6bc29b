# Deliveries are late when four bridges split two and two

**State:** partly fixed

It was found by reading, and the simulator showed it. With 160 peers, seven of twelve seeds were late over 2 ms round trips. Nothing was lost, repeated or misordered.

**Cause.** Each half has the quorum of one home, so no bridge reaches both. A peer got all its channels from one primary, and found that and its standby each stale for a different home.
A Go peer stayed, and half its channels waited for the heal. The TypeScript client's rule changed its primary again and again.

**Fix.** A peer that finds each of its bridges without a home that the other has keeps both. It joins the missing homes' channels at its standby, until the primary has them again.
The standby only pushes them. The first thought was that this needs a second mesh and second beats, but a channel that a bridge pushes needs neither. Bans still go ahead of the pushes.
Only a peer with a pass may borrow, so nobody gets round a shard's cap. A bridge of 0.8.2 or earlier ignores the join.

A model-run tester then found two gaps. A pass never ends, so one user could gather many and be pushed to on any number of standbys. A seat now lends to only as many of a user's devices as could fail over to it.
And a Go peer ignored its lender's word that a channel had ended there, after a rollback or a late grant, so that channel waited for the heal. It now asks again.

| round trip | slowest delivery before | after |
| --- | --- | --- |
| 2 ms, 12 seeds | 3.0 to 10.4 s | 2.2 to 2.7 s |
| 300 ms, 12 seeds before and 18 after | 5.8 to 14.7 s, with a mean of 9.6 s | **5.4 to 14.1 s,** with a mean of 6.5 s. Sixteen are within 6.3 s. |

Those figures, and the dropped tries below, are from [the unreleased work](../unreleased-work.md). Brought over to 0.8.3, twelve seeds gave 2.2 to 2.5 s over 2 ms, and 5.5 to 10.4 s over 300 ms.
A standby's joins count against the bridge's memory as a primary's do.

**Cost.** During a split, a bridge pushes to each borrower itself.

**What is left.** Over 300 ms, a peer whose two bridges are on one side waits for the election, then dials the third seat, and then joins there. Those steps alone take over 5 s.
In the slowest seed the primary also had a short queue, and so told its peers that no seat was better. [Watches](split-stalls-watches.md) and [homes that a peer does not follow](split-unfollowed-home-unreached.md) were mended later.

| tried over 300 ms, and dropped | mean |
| --- | --- |
| The third seat's dial goes on when one beat says that no seat is better | 6.7 s, against 6.8 on the same nine seeds |
| It also begins three round trips sooner | 8.7 s. Probably it then replaces a useful standby during the election, and must rest before it tries again. |
| A bridge with a short queue and spare room counts a silent seat as better | 6.2 s, against 6.5 on 18 seeds, which was too little for a change to a rule that calms crowds |

**Tests.** `TestFaultsBetweenBridgesDelayNobody` in `test/sim`, `TestPeersGetEveryChannelInTimeWhileTheBridgesAreSplitTwoAndTwo` with real bridges, and `split.test.ts` with modelled ones. `TestKnownLateness/K33` has the long round trips, and is expected to fail.
