# A watch got no reset for a lost head, if a second watch began while that head was on its way

**State:** fixed

**Found** by a model-run tester's record of clients, in TypeScript and over HTTP, through a gateway. It is a hole in [an earlier fix](watch-overlooks-overtaken-rollback.md).

**Cause.** The second watch asks for the channel again, and names the last head that the client has had. The bridge took that for the last one that it had sent. So it did not say that the later one lay in a rollback's gap.

**Fix.** If a link asks again for the same channel, the bridge or gateway goes by the later of the two heads. That also serves earlier clients.

**Cost.** None.

**Test.** `TestAHeadThatWasOnItsWayWhenThePeerAskedAgainIsInDoubt` failed first.
