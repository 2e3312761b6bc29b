# After a bridge froze, a watched head went back, or a first head was old

**State:** fixed

**Found** by the lab, as eight wrong heads among overloaded bridges. A model-run tester then showed it with one frozen bridge: a head went back, and previewed a deleted post again.
With regions 400 ms apart, a new watch's first head lacked an acknowledged post.

**Cause.** A bridge whose source has failed probes all seats, and can make a detour to one of them in the same tick. That probe had the stamp of the move, but went ahead of the list of channels.
A seat that was slow to read the list answered the probe first, and its word then vouched for the summaries of the failed source.

A second way needed a queue too. A channel that was given up and then watched again took a summary that was still on its way from the first watch.

**Fix.** No two probes of a home have one stamp, so an echo names its probe. A word counts only if it echoes the probe that went behind the list, or a later one. A channel's first summary likewise needs the echo of a probe that followed its request.
This costs nothing, and works with seats of 0.8.0, which echo any stamp.

**Wrong guesses.** Comparing a summary with the peer's last head would not do, since a new watch has none.

**Tests.** `TestANewSourceVouchesForNothingUntilItHasReadWhatIsWatched` and `TestAChannelThatIsWatchedAgainTakesNoSummaryFromItsEarlierWatch`, which both failed first.
