# A slow leader stays if a follower was slow in the last minute

**State:** fixed

**Found** by a model-run tester. A follower was slow for 5 s and recovered. Then the leader's round trips grew to 500 ms for 25 s. It was found slow and kept the lead, 8 of 3,344 reads failed, and the slowest took 13.4 s.
Without the follower's 5 s, the leader was replaced after 1.7 s. With 0.9.0 it stayed too. Two random runs had deliveries of up to 10.7 s, and refusals at light load. Nothing was lost or wrong.

**Cause.** Both followers must agree to replace a leader, and each refused while the other was kept from the lead, which lasts 1 to 16 minutes. So one such follower was enough. Why the reads failed was not traced.

**Fix.** They refuse only if one of them is kept from the lead for having been a slow leader, or both for any reason. So a second slow leader within a minute of the first still stays, since the lead itself may be what slows them.

**Failed:** refusing only if both are kept from the lead. Where every leader is overloaded that cost one more election, and `TestLinksThatEveryLeaderOverloadsCauseEverFewerElections` and one seed of `full-bridge-killed` failed.

**Test.** `TestASlowLeaderIsReplacedUnlessBothFollowersHaveBeenSlow`, which slows the disks. The tester's own script was not run again.
