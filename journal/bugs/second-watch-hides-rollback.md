# A watch got no reset for a lost head, if a second watch began while that head was on its way

**State:** fixed

**Found** by a model-run tester's record of clients, in TypeScript and over HTTP, through a gateway. It is a hole in [an earlier fix](watch-overlooks-overtaken-rollback.md).

**Cause.** The second watch asks for the channel again, and names the last head that the client has had. The bridge took that for the last one that it had sent. So it did not say that the later one lay in a rollback's gap.

**Fix.** If a link asks again for the same channel, the bridge or gateway checks both heads against the gap. That also serves earlier clients.

**A regression.** The first form went by the later head alone. Two model-run testers showed that a peer ignores that one while its standby serves the channel, so a lost head from the standby got no reset.

**Cost.** Eight more bytes for each watched channel at a bridge.

**Test.** `TestAHeadThatWasOnItsWayWhenThePeerAskedAgainIsInDoubt` failed first.
