# A Go post that never left the device failed as maybe saved

**State:** partly fixed

**Found** by a model-run tester, in [an unreleased fix](post-repeated-after-its-expiry.md).

**How it showed.** A phone posted offline in a channel without a retention, and was killed. A retention was set and passed in its absence. At the next start the post failed with `unknown`.

**Cause.** That fix dated every first send as possibly saved. But without a retention an outbox also starts sends while it is offline.

**Fix.** A first send that starts offline is dated only once a link has taken it. Holding such posts back until the welcome, as under a retention, was not chosen: a peer dials sooner and by a shorter way when it has a send.

**Cost.** None that was measured. The date is written beside the send, and not before it, so that the peer's lock is never held for the disk. A kill in that instant leaves the post looking unsent. That matters only if a retention is then set, and passes in the device's absence.

**What is left.** The tester's own script still shows it. There the phone says `connecting`, but seems still to have a silent standby link, and writes the post to that: on virtual time it shows only once the phone has been connected for a while. The phone cannot know that it never arrived. Keeping posts off such a link changes failover, and was not tried for lack of time. The first fix stays, since undoing it would publish a post twice, which is worse than asking the user.

**Tests.** `TestAnOfflinePostIsInDoubtUnderALaterRetentionOnlyIfItHasLeft`. `TestKnownAPostThatASilentLinkTookIsSentAfterALaterRetention` is expected to fail.
