# A purge that had waited for its disk put the next off by up to two minutes

**State:** fixed

**Found** in the unreleased work that followed 0.8.0, which had the same rule. A test that needs two purges within a minute failed in about 1 loaded run of 80, and once in CI.
And in the audit's `phones-operated`, `network replace` waited for a bridge that was resting for 80 s. Neither broke the promise of five minutes.

**Cause.** A purge rested for 100 times as long as it had taken. That counted its waits for a busy disk as work, and it also applied to a bridge that had no seat left to protect.

**Fix.** A purge's time counts only up to what the bytes that it rewrote take at 50 MB/s, on bridges and on backups. A bridge without a seat rests for at most 10 s.

**What was tried.** The first mend bounded the time by the size of the whole store, which did nothing for a store of over 120 MB. A longer wait in the test would have hidden real stalls.

**Cost.** On a disk that is slower than 50 MB/s, purges can take more than a hundredth of the time. A backup's sweep no longer lengthens its rest.

**Tests.** `TestAPurgeThatWaitedForTheDiskDoesNotPutOffTheNext` failed first. `TestAPurgesRestEndsEarlyOnlyOnABridgeThatHasLostItsSeats` came with the fix. No test uses a large store, and the audit's scenario was not run again.
