# With one shard down, another whose time leaps ahead ends current grants

**State:** open

**Found** by a model-run tester of [the fix for a resumed bridge](clocks-resumed-bridge-serves-expired-grant.md), which causes it. One of three shards was down, and all seats of another leapt an hour, monotonic clocks included. Sound bridges denied 8 of 8 streams and 104 posts.

**Cause.** A recount leaves the silent home out, and takes the later of the two times that are left.

**Left.** Taking the earlier would prolong grants at a bridge that was paused together with one shard. A tie needs a third voice, such as the other bridges' clocks, which is untried. The fix stays, since its bug took one fault and gave messages away.

**Test.** `TestOneHomeThatLeapsBesideSilentOnesEndsNoGrant` is expected to fail.
