# After a force, a sender's repeats pay slow mode and its rate a second time

**State:** open

**Found** by a model-run tester of [the senders' repeats](stranded-posts-return-out-of-order.md). In slow mode, five stranded posts had the next send refused five times, and deletions too. Under the default limits, 5,000 held it up for 15 s.

**Cause.** The leader charges a repeat as a new post, and later sends wait behind it.

**Left.** Repeats cannot simply be free, since any sender can claim an earlier ID. A small allowance for each user and force is untried.

**Test.** `TestASendersRepeatsDoNotWaitOutSlowMode` is expected to fail.
