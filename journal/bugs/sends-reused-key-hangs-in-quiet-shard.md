# A reused key held up its channel for as long as the shard was quiet

**State:** fixed

**Found** by a model-run tester of [the fix for reused keys](clients-key-reused-yet-saved.md). A post reused a key, and its first attempt was lost. In TypeScript it and the post behind it were still `sending` after 70 s. Over HTTP it got 503, and then 429 for each of six repeats.

**Cause.** The sender waits until the leader's committed time has passed the lost attempt's expiry. That time moves only with the log, and the answer to a reused key logs nothing.

**Fix.** With that answer, the leader logs an empty entry if committed time is over 250 ms old.

**Not taken.** The leader's own clock would need no entry, but it proves nothing if that leader has been deposed.

**Cost.** Up to four empty entries a second in a quiet shard, while keys are being reused there.

**Test.** `TestAQuietShardsTimeMovesForASenderWhoseKeyIsTaken`, which failed first.
