# A Go or HTTP watch checked each stored marker with a read of its own

**State:** fixed

**Found** by a model-run tester. A user returned with 2,000 channels, of which every second had an unread post, over round trips of 150 ms and with no fault.
The last first head took 7.8 s, and 713 channels were reported as stalled. Without markers it took 0.7 s.

**Cause.** The watch looked for due checks only as far as its next event, and then started a read. Each channel that needed no check thus ended a batch, and about 1,000 reads waited for the peer's 24 slots.

**Fix.** Once any check is due, `TakeChecks` also gathers those of the other channels that have news. TypeScript already asked for all together.

**Cost.** One pass over the channels with news for each such read.

**Test.** `TestMarkersAreCheckedTogetherAlthoughEventsLieBetweenThem`.
