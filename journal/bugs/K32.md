# A force over long round trips delays delivery past 5 s

**State:** open

The simulator showed it: up to 7.5 s over 300 ms round trips. The shard has no leader during a roll call, an election and a snapshot, and its readers then locate their cursors again.
Two quicker designs were [tried in the model](../two-events.md#a-force), and together gave 5.7 to 6.3 s. The rest is the roll call, which guards saved messages.

**Up to 8.9 s in 3 of 16 seeds,** which is over even the limit of `TestScenarios`. Release 0.6.0 has the same rate, on other seeds. In all three the slowest reader left its bridge about 2.2 s after the election,
with its catch-up under way, and began that again on the standby, which cost up to 2 s. In the one that was traced further, the bridge had just moved its feed to a follower, whose confirmations take twice the leader's time,
and so called the home stale a second time. No fix has been tried. A read could finish on the link that the peer is leaving.

Test, expected to fail: `TestKnownLateness/K32` in `test/sim`.

Four other known cases are filed with it. A one-way cut with no room for standbys has `TestKnownFarPeersWithoutAStandbyOutliveADeafBridge` in `test/sim/seeds`, which is expected to fail.
Three have no test of their own: a post of over 32 KB in a far election, a heal on Linux before 6.15, and a failure beside overloaded disks.
