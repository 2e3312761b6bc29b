# A follower of state waits at a silent standby

**State:** fixed

**Found** by the audit, twice. Followers on a connected peer got no change for 7 s, until a frozen bridge woke that was neither the peer's primary nor a seat of the channel's home.

**Cause.** After two failures in a row, as when a bridge is killed, a follower asks its standby, and stays there while that answers. The standby holds each request for up to 20 s, and its link is tested only by a routine ping.
The audit's records fit that, but do not say where a request waited.

**Fix.** In both clients, a request that the standby has held for 1.5 s goes back to the primary. While the primary cannot answer, a follower therefore asks about three times in 2 s.

**Cost.** A follower that its primary cannot serve asks about three times in 2 s, where one request used to be held for up to 20 s. The load on a bridge was not measured.

**Tests.** `TestAFollowerThatAFaultHasSentToItsStandbyOutlastsTheLossOfThatLink` and `state-standby.test.ts` failed first.
