# A join that waits for its user's budget holds up the sends on its link

**State:** fixed

**Found** as a lead, and shown with Go peers on virtual time, at the default limits and with 50 ms round trips. Each device of one user joined 1,999 channels that had no feed, all at once, while it posted to another.

| devices | slowest send | slowest delivery |
| --- | --- | --- |
| 6 | 0.6 s | 0.6 s |
| 18 | 7.4 s | 7.7 s |
| 30 | 12 s | 13.8 s |
| 18, each of another user | 0.15 s | 0.16 s |

Every post was delivered. With 30 devices, 20 calls returned an error.

**Cause.** `payForJoins` slept for up to 5 s in the goroutine that reads the link.

**Fix.** A join that must wait does so in a goroutine of its own. Later `Join`s, `Leave`s and `Standing`s line up behind it, [reads wait](links-ready-but-join-waits.md), and all else passes. Rights are judged when the join's turn comes, so a revocation meanwhile holds.
The line is paid for one join at a time. Paying at arrival would have closed links that were only slowed before.

**Cost.** A link holds up to 1 MiB in its line, besides what it is passing on, and past that is not read. A link whose one join would wait over 5 s is still closed, as the limit says, and its sends move to the next.

**Test.** `TestAJoinThatWaitsForItsBudgetHoldsUpNoSend`, which failed first, and the two beside it for the order and the bound.
