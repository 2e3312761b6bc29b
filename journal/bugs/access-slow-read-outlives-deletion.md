# A history read in progress got a payload 10 s after its deletion, and pages of a channel in which it had been revoked

**State:** fixed

A model-run tester of access found it. The right was asked once for each 128 messages, before waits of up to 30 s, and a read kept the pages of the revision that it began with.

The right is asked after every wait, just before pages are written. Once the bridge hears of a deletion in the channel, or the home's word on it is 2 s old, the read asks again, and ends if anything there has been deleted. The peer goes on from its cursor, and gets the erased form.
So only at a bridge that does not have the deletion can a read that began before it get the payload, for up to 2 s. Asking before every page would cost a quorum check for each.
The cost: a long read pauses for a round trip to the home every 2 s, and starts again after a deletion in its channel.

Asking the home after every deletion that the bridge heard of starved reads, and was replaced: see [bans-deletions-starve-reads](bans-deletions-starve-reads.md).

Tests: `TestASlowReadGetsNothingThatWasDeletedOrRevokedMeanwhile` and `TestAReadInProgressGetsNoPayloadThatItsBridgeHasDeleted`, which failed first.
