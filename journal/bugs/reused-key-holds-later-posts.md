# A reused key with a lost attempt held a TypeScript sender's later posts for 15 s

**State:** fixed

**Found** in a model-run tester's record of single faults: 84 of 130,942 deliveries were late, by up to 15.7 s. Nothing was lost or wrong.

**Cause.** [A reused key failed only once its lost attempts had lapsed](clients-key-reused-yet-saved.md), since retention might free the key for one of them. The sender's later posts to that channel waited behind it.

**Fix.** If the key's message is over 31 s from expiring, the answer has `key_lasts`, and both clients fail the post at once. A shorter retention could break that promise. So every seat notices when the cutoff leaps, and then turns away all attempts from before, as it does after a restart.

**Not taken.** Releasing the later posts behind a barrier gains nothing, since a barrier also waits for the lost attempt to lapse. Delaying a shorter retention by 30 s would need every new leader to know the last one's promises.

**Cost.** When retention is turned on or shortened, the attempts under way take another round trip. A leader of 0.8.2 does not keep the promise, which matters only if retention is shortened during an upgrade. A key that is within 31 s of expiring still waits as before.

**Tests.** The transcript `reused-key-lasts.txt`, `TestAShorterRetentionFreesALastingKeyForNoEarlierAttempt` and `TestAKeyThatIsAboutToExpireDoesNotLast`.
