# Another device's different value under the send key of a replaced write was acknowledged and dropped

**State:** fixed

**Found** by a model-run tester. One device wrote an entry under a send key, and then replaced the value. Another device of that user wrote a different value under the first key.
It got `204`, and nothing was written. The code treated a cleared value alike, and the held key of a stranded write. The key of an erased value that a force had lost acknowledged any value, from any device.

**Cause.** A seat erases a value once it has ended. The record keeps only a hash of the salt and the payload, and the salt comes from the sending device's secret seed, so that nobody can confirm a guess at erased text.
A home therefore could not tell another device's true repeat from its different value, and acknowledged both.

**Fix.** A replaced value leaves [a print](../state-prints.md), so both get their right answer. Where there is no print to go by, the answer is `superseded`, and never a success.

**A design that lost.** [This patch](../state-reused-key-as-for-posts.patch), against the code before 7c7618e7, refuses both as for a deleted post. A true repeat through another device then gets `key_deleted`, and a backend that took a new key for that would overwrite the newer value.

**Beside 0.9.0.** We had written that only older clients see `superseded` as `invalid`. On real processes with one shard of each release, a new peer got `invalid` in all 6 writes through a bridge of 0.9.0, and `superseded` in all 3 through a new one.
A home of 0.9.0 acknowledged all 3, as it always has.

**Limit.** Another device's true repeat also gets `superseded` after a clearing or an erasure, and for a value that was replaced before a force, a refill or the upgrade.

**Cost.** A print of 12 bytes in the index for each replaced value, until its record is trimmed, and a locked secret for each entry that has been overwritten. On the wire, `superseded` is a new flag on `CODE_INVALID`. An overwrite's time was not measured.

**Tests.** `TestTheLastWriteWinsAndARetryWritesNothing`, `TestTheRepeatOfAStrandedWriteThatHasBeenReplacedOrClearedWritesNothing`, `TestAReplacedValueCanBeComparedOnlyWhileItsEntryLasts`,
and "another device's value under a used key is never acknowledged" for TypeScript and HTTP.
