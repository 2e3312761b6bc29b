# A revocation went on denying for up to 256 s after its end, and again after each restart

**State:** fixed

**Found** by a model-run tester. Thirty seconds after a time-out, a backend's posts as 8 of 8 users got 403. A rolling restart brought the last day's ended revocations back.

**Cause.** The sweep visited one of 256 buckets a second, and nothing else looked at a revocation's end.

**Fix.** Each bucket keeps its earliest end, so every sweep shelves all that have ended. A post as a user also checks the end itself.

**Cost.** A sweep compares 256 numbers. A grant that outlives its revocation's `exp` works again from that moment.

**Test.** `TestEachBanEndsAtTheFirstSweepFromItsEnd`, and the case `a-time-out-that-is-over`.
