# A join that waits for its user's budget holds up the sends on its link

**State:** open

**Found** as a lead, and shown with Go peers on virtual time, at the default limits and with 50 ms round trips. Each device of one user joined 1,999 channels that had no feed, all at once, while it posted to another.

| devices | slowest send | slowest delivery |
| --- | --- | --- |
| 6 | 0.6 s | 0.6 s |
| 18 | 7.4 s | 7.7 s |
| 30 | 12 s | 13.8 s |
| 18, each of another user | 0.15 s | 0.16 s |

Every post was delivered. With 30 devices, 20 calls returned an error.

**Cause.** `payForJoins` sleeps for up to 5 s in the goroutine that reads the link.

**No fix was built.** A peer takes a join to be in force from when it was sent, and can follow it with a frame for each channel. Those frames would need a bounded queue of their own, with a rule for which others may pass them.

**Test.** `TestAJoinThatWaitsForItsBudgetHoldsUpNoSend`, which is expected to fail.
