# A Go post that never left the device failed as maybe saved

**State:** fixed

**Found** by a model-run tester, in [an unreleased fix](post-repeated-after-its-expiry.md).

**How it showed.** A phone posted offline in a channel without a retention, and was killed. A retention was set and passed in its absence. At the next start the post failed with `unknown`.

**Cause.** That fix dated every first send as possibly saved. But without a retention an outbox also starts sends while it is offline.

**A first fix** dated such a send once a link had taken it. The tester's script still showed the bug, because a phone that has given up on its primary still sends over its standby, whose silence it notices later. And the date was written beside the send, so a kill in that instant, or a power cut soon after, left a saved post looking unsent. It could then be published twice.

**Fix.** A first send that starts offline is held in the peer until a bridge is being heard. The outbox then dates and syncs its file, and only then lets it go. Holding such posts back outside the peer, as under a retention, was not chosen: a peer dials sooner and by a shorter way when it has a send.

A file that says "never left" is now always synced before its post leaves. A post that can leave at once, in a channel without a retention, never gets that mark, and so needs no sync.

The same reading found one more way to a double post. A program that started offline judged by the device's clock whether to tell the home a doubt's age. Each attempt now judges that by the network's time.

**Cost.** Without a retention, one more sync before a post leaves that was written offline, has queued behind 64 others, or was refused. A post that is made while the primary is silent waits for the standby's answer to a ping.

**Tests.** `TestAPostThatIsWrittenBesideASilentLinkIsSentAfterALaterRetention`, `TestAnOfflinePostIsInDoubtUnderALaterRetentionOnlyIfItHasLeft`, `TestASendThatMayNotLeaveHoldsItsLaneUntilItIsReleased` and `TestADoubtsAgeGoesByTheNetworksTime`.
