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

**Second cause.** Where more came back than the channel could carry, most found it in debt, and luck decided again. With 1,000 users who each post again a second after they are saved, the channel carries one post of each in 36 s, and yet some user got none in during a whole run of 10 minutes.

**Second fix.** A user who finds the channel in debt gets a place in a line, and keeps it for as long as it follows its hints. Hints stay at 10 s or less, so nobody waits long after the pressure has ended.

| design | longest wait | saved in 10 minutes |
| --- | --- | --- |
| No line | The whole run | 16,701 |
| A line whose posts may overdraw half a burst more | 170 s | 19,014, and over the budget in another test |
| No more debt, and new posts get half the burst while a line stands | 120 s | 18,058 |
| Hints name each place's time too | 520 s | 16,744 |
| The line also falls behind whenever one finds no room | 60 s, but polite users of another test were refused 71 times, and not 29 | 16,826 |
| The same, and new posts keep their whole burst (chosen) | 57 s | 16,699 |

The wrong guess was that a post's cost is known when it gets its place. It depends on the gap since the channel's last post, so the line was overbooked until it corrected itself.
The test is `TestInACrowdThatFollowsItsHintsNobodyWaitsMuchLongerThanAllNeed`, on virtual time. The line covers the network's budget and a channel's audience, and not the limits that an operator sets on a channel.

**What is left, and why.** A post still waits for all that are ahead of it, which can take over 13 s. Only giving posts up would end it sooner.
A deadline in the client would fail posts that its manual promises to retry through overload, and an app that follows the manual and never looks at `saved` would lose them. That is worse than the wait, and an app that wants a deadline has `cancel`.

Test, expected to fail: "a post ends within 13 s while the network is over its budget" in `sdk/js/test/known.test.ts`. The real sender meets a home that refuses for a minute of virtual time, and the post has not ended by then.
