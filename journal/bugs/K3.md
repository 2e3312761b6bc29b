# A channel that was stalled at subscription missed a post that was logged long before and committed afterwards

**State:** fixed

It was a documented exception, and a model-run tester of clients' records reproduced it (`record-K3-stalled-subscription-misses`).

**Cause.** Such a channel started 15 s before the call. But an entry keeps its stamp for as long as a stall keeps it uncommitted.

**Fix.** Every `Fresh` carries the seat's committed time, and a bridge that has no answer from a home passes the last one on. "Now" is then just after that time, which no later commit can precede.
A bridge that started during the stall has heard none. The peer then asks for 15 s before the call, and marks that as a guess, which the home moves back to 15 s before the gap between terms that it lies in.

**What failed.** The gaps alone are not enough: seats that are frozen together can go on in the same term. Starting from the channel's first message when nothing is known would replay a whole history to a reader who asked for none.

**Cost.** 9 bytes in each `Fresh`. The start can be early, so a reader may get the last tick's messages from before the stall, or more if only its own bridge was cut off.

**Tests.** `TestAStalledChannelGetsAPostThatWasLoggedLongBeforeTheCall`, `TestAGuessedStartGoesBackPastWhatTheLastTermMayNotHaveCommitted`.

**Without an election.** The guess was still wrong if no bridge that the peer asks had ever heard from the home, and the home went on in the same term.
A seat now notes the last message of the term that it applied over 15 s after its stamp, and moves a guess back past that stall too (`group/latecommit.go`).
It keeps that in memory, since a stored gap that only some seats have would pass for another history. A seat that has merely caught up notes one too, so a guessed start can then bring the shard's last 15 s of posts.
`TestAGuessedStartGoesBackPastALateCommitWithoutAnElection` fails without the fix. It only tells that type of the delay, since three runs on real processes had not reproduced the case.

**Paused with their clocks.** If all three machines were paused, the commit was prompt by the seats' time, while the peer's guess goes by the other homes'. Noting the later leap of time is not enough, since the peer usually asks before it. So there are two rules.

- The asking bridge sends its network time with a guess, and the home moves the guess back by what its own time is behind. It also does if the call that the guess stands for is still in its future.
- A leader notes each leap of group time, and guesses from before it go back by its size (`replica/stalls.go`).

For an hour the leader's envelopes tell its last leap and late commit, so a seat that has restarted, or had the message in a snapshot, knows them too. That costs about 40 bytes an envelope in that hour. A guessed start can come as much too early as the pause was long.

The notes are in memory, and keep only the last leap and stall, with those of the ten minutes before. A peer that first reaches the home after a later one, or after all three seats have restarted, has only the gaps.

`TestAGuessedStartGoesBackPastAPauseOfAllThreeMachines`, `TestAGuessedStartGoesBackByWhatItsHomeIsBehind` and `TestEverySeatMovesAGuessBackPastAPauseOfAllThreeMachines` fail with those rules taken out. No test pauses real machines.
