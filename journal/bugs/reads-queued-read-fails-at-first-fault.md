# A Go read that has queued for 12 s fails at its first setback

**State:** fixed

**Found** by a model-run developer who tried to break [the fix for slow links](delivery-slow-link-catch-up-never-ends.md), on virtual time. At 128 kbit/s a planned change of leader failed 23 of 30 reads, and a bridge that was cut off failed all three.

**Cause.** A wait behind pages no longer ended an attempt, but still used up the call's patience. So none was left for a second try.

**Fix.** The time for which an attempt's link was busy is given back, unless a home has given no range twice in a row. Pauses between attempts always count, so every call ends.

**Cost.** Beside a download, a call for a stalled home can fail later by the time of one more answer.

**Test.** `TestAReadThatHasQueuedForLongOutlastsItsBridge`, which failed first. The 30 reads now take 767 s, where the link needs 751.

**Also seen.** With more than 24 downloads behind a path that buffers without limit, taking turns resends much: 40 took 378 s, where the link needs 192. With 64 KiB of buffer they took 195 s.
