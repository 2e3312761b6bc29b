# Watchers got wrong heads while their bridges collapsed

**State:** fixed

**Found** by the lab, in [a run of `commonhall`](../thirty-second.md) whose two-core bridges had queues of minutes, lost links and elections. Eight heads failed its check, one each in eight channels. No calmer run has shown any.
That record does not say which part of the check failed, so the causes below were found by reading, and then reproduced in tests. The lab now names the peer, the time and the flaw.

**Cause.** A bridge whose source has failed probes all seats, and can make a detour to one of them in the same tick. That probe had the stamp of the move, but went ahead of the list of watched channels.
A seat that was slow to read the list answered the probe first, and its word then vouched for the summaries of the failed source. A peer that came from a fresher bridge got a lower head, and clients showed it.

A second way needed a queue too. A channel that was given up and then watched again took a summary that was still on its way from the first watch.

**Fix.** A probe of any seat but the source is dated just before the tick. A first summary counts only once the source has echoed a probe that followed the request.
Clients no longer trust their bridge in this either: if the home still has their last head, they hold a lower one back, and call the channel stalled until the bridge catches up.

**Wrong guesses.** No request is lost on a redialled trunk, since the end of a link drops its source. The roster need not compare a confirmed summary with the peer's head, because a lower one is then a real rollback.

**Tests:** `TestANewSourceVouchesForNothingUntilItHasReadWhatIsWatched`, `TestAChannelThatIsWatchedAgainTakesNoSummaryFromItsEarlierWatch`, `TestAHeadGoesBackOnlyAfterAReset` and `trail.test.ts`.
