# After its first 2 s, a catch-up of many small channels brought one channel per quorum round

**State:** fixed

A model-run tester of this round's access fixes found it. It was a regression from the fix of [access-slow-read-outlives-deletion](access-slow-read-outlives-deletion.md), and was never released.
A read that asked its homes again named the next 16 ranges, but not the one in hand, and forgot the earlier answers. So each channel needed a round of its own.

One round asks about every range that is left, and its answers serve for 2 s. The cost: a long read repeats its remaining queries that often.
With 200 ms round trips the find's 500 channels took 6 s, where the tester reckoned up to 3 minutes.

Test: `TestASlowReadAsksAboutAllItsChannelsInOneRound`, which failed first, with 200 rounds for 200 channels.
