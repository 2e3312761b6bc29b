# A seat that was catching up behind a narrow link was vacated, and sent its entries again

**State:** fixed

**Found** by `TestABridgeThatRestartsBehindANarrowLinkGetsWhatItMissedOnce`, which failed in about a quarter of its runs. 0.8.4 did the same, and stayed just under the test's limit of 9 MB.

**Cause.** One link carries all the shards that a bridge leads. With four of them, the last megabyte arrived after 32 s, and its leader takes a holder for dead after 30 s without a reply. The seat then called the roll again, and got that megabyte twice.

**Fix.** A seat that has yet to catch up tells its leader that data is reaching it, and the leader does not count that time. A seat that has caught up is judged as before.

**Test.** That one, unchanged. It carried 8.9 to 9.05 MB in half of its runs, and now 7.5 to 7.7 MB in 23 of 23.
