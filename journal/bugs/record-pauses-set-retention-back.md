# Each short pause of a bridge set a quiet shard's retention back

**State:** fixed

**Found** by a model-run tester, who paused one bridge for 25 s in each minute. A post was still served 351 s after its retention had ended.

**Cause.** A follower took retention's time from the last entry, however old that was when it was applied. If it then led, all seats went on from there, and the losses added up until a whole retention had passed.

**Fix.** The leader's envelopes carry that time, and an older entry does not put it back.

**Not taken.** A follower could add the group time that has passed since the entry. But group time can leap, and messages would then expire early.

**Cost.** Up to 30 bytes in a leader's envelopes, under retention. A leader that restarts and is elected again before it has heard another still loses the time since its last entry.

**Test.** `TestASeatThatAppliesAnEntryLateDoesNotSetRetentionBack`, which failed first.
