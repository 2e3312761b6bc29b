# A failover is charged to its user's join limit, so a large fleet is 12 s late after one fault

**State:** fixed

**Found** by a model-run tester of load, on the real programs.

**Cause.** A failover joins all channels again, and each was charged as if it started a feed.

**Fix.** A channel that the bridge already follows costs a 32nd.

**Cost.** Channels that only the failing devices are in still cost the whole, and a join that waits still holds up its link.

**Test.** `TestAllOfAUsersDevicesJoinChannelsThatAreFedWithoutAWait`. The find holds.
