# A device could not repeat its own deleted post if that had waited over 45 s

**State:** fixed

**Found** by a model-run tester of the fixes to sending, on the real programs. A post was written offline, saved 50 s later and deleted. Its repeat got `key_deleted` in place of its ID.

**Cause.** It came with [the fix for deleted keys](connectors-key-of-deleted-message-swallows-post.md). The salt had the time of the call, and the home tries only the ticks around the saving. A wrong clock before the first connection did the same, in Go too.

**Fix.** The tick follows the attempts. TypeScript takes a new one, and signs again, for an attempt that is over 25 s from it. A Go send lasts 13 s at most, so it is salted at its first attempt, when network time is known. The home looks 45 s to both sides. A post that was saved with an earlier salt is a repeat to its later attempts, which `Behind` and barriers already allow for.

**Not taken.** Keeping the tick in the erased record changes a stored format, and seats of two releases would differ. A tick that wraps would let two sends share a salt, and so overtake.

**Cost.** One signature more for a post that has waited, and for each 25 s of further attempts. Up to 1,400 small hashes at the leader for a send under a deleted key. Nothing stored has changed. A message that a 0.3.0 client salted still cannot be proved by a new call, nor can a Go send's to a shard whose time is over 30 s from the network's.

**Tests.** "a deleted post can be repeated although its call was … ms from its saving" in `keys.test.ts`, `TestASendIsSaltedOnceAtItsFirstAttempt`, `TestOnlyItsDeviceCanProveWhatAnErasedRecordHeld`.
