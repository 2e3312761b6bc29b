# A TypeScript post waits without bound while the network is over its budget

**State:** partly fixed

It was a known exception in the promises. The client retries a refused post by itself, so it neither ends within 13 s, as a Go send does, nor arrives within 5 s. The app sees `waiting`, and can cancel it. Nothing is lost.

**Cause.** A hint named the sender's turn, but nobody kept that turn. New posts took each bit of room as it was freed, so a repeat got in only by luck, and a large one never found room enough.
In a channel that was allowed 28 posts a second and offered 30, a post of 100 KB was still waiting after 270 s. With 100 offered, posts of 1 KB waited up to 60 s. Go senders that repeat were starved as well.

**Fix.** A home remembers when it told a user to come back. A post that comes then may overdraw its channel, if that is not in debt already, and new posts wait until the debt is paid. One that comes early loses its turn, and a flooder has none.

The first form let turns borrow half a burst. That put a surge in all channels 3.2 s ahead of its budget, where `TestASurgeInAllChannelsIsHeldToTheBudget` allows 3. Keeping the turn of a sender that came early failed `TestAFloodUnderPressureNeverBecomesAHabit`, whose crowd ignores hints.

**Cost.** A leader keeps up to 65,536 turns, and an election forgets them. A busy channel can be one post in debt.

**Test.** `TestUnderLastingPressureAPostThatFollowsItsHintGetsIn` failed first, with waits as long as its run. They now end at the first hint, which is at most 10 s.
`TestACrowdThatFollowsItsHintsIsHeldLikeAnyOther` shows that no more is saved. Both drive the real desk on virtual time. It was not shown on the real programs.

**What is left, and why.** If the posts that come back are by themselves more than the channel may carry, their queue grows, so no order of service bounds the wait. Only giving posts up would.
A deadline in the client would fail posts that its manual promises to retry through overload, and an app that follows the manual and never looks at `saved` would lose them. That is worse than the wait, and an app that wants a deadline has `cancel`.

Test, expected to fail: "a post ends within 13 s while the network is over its budget" in `sdk/js/test/known.test.ts`. The real sender meets a home that refuses for a minute of virtual time, and the post has not ended by then.
