# One user's invalid writes get most of the shard's other posts refused

**State:** fixed

**Found** by a model-run tester. One user kept 8,000 reactions to her own deleted message open on each of three links. About 95% of six others' posts were refused.

**Cause.** The leader's queue ranked users by what they had saved. An attempt that was answered before the log counted for nothing, so she always went first. Repeats, expired attempts and those of another epoch were as free.

**Fix.** Each attempt that is judged and adds nothing to the log counts in the queue as an empty post, whatever the reason. A claim to be in doubt does not lessen that. It is kept apart from the user's use, which also sets windows and shares of a channel: one whom a small limit holds back has still had little. After 128 such attempts the seat turns to its other work.

In one run of the tester's script, none of 456 other posts then failed.

**Cost.** After a failover, a user with thousands of repeats waits behind lighter users, as she did with the first attempts.

**Test.** `TestAFloodOfAttemptsThatAreNotSavedGoesBehindAnOrdinaryPoster`.
