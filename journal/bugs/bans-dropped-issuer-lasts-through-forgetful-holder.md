# A dropped issuer's revocation lasts if two former holders both go by a map from before the network grew

**State:** fixed, apart from a limit

**Found** by reading, while [the plainer case](bans-dropped-issuer-lasts-after-growth.md) was mended, and then shown in a test. The second former holder also loses its data folder and its notes, and starts with the first map.
A dropped issuer's revocation at the two then binds every bridge. By reading, the same happens if the second runs 0.8.1.

**Cause.** Both list three bridges, of which only one has not signed, so they make the ban final. Other bridges take a final ban on any bridge's word.

**Fix.** A bridge that is out of touch with a shard signs no receipt while its word on the bans and the map does not count, which is from a start without them until it has heard from most bridges. It still saves and enforces the pending ban.

**Cost.** Beside a stalled shard, a revocation that needs such a bridge's receipt stays unconfirmed until that bridge has caught up.

**Second fix.** That left a holder whose data folder and notes both go back to a copy from before the network grew. We held that no design could help, since it cannot tell. But it need not tell: it went back by restarting, so it can doubt every start.
A bridge that is out of touch now signs only if it has reached some shard's quorum since its start, or has heard from every holder of a seat. A shard gets a new holder only with two of the old ones, so the one of those that did not go back then gives it the map.

**Cost of that.** On three bridges, with one dead and a second restarted, a revocation stays unconfirmed until the third is back or the shard is forced. It holds at both meanwhile.

**The limit.** Suppose that every bridge which helped the network grow has gone back too, or that one resumes with its old memory and never restarts. Or suppose that a force has unseated two bridges which still run as a pair.
The bridges that take the revocation then have exactly the state and the messages that they would have in a network that never changed, where its issuer is rightful and it must be confirmed. So they confirm it.
When they meet the others, these see a final ban that they lack. They would see the same if it had been confirmed before the drop and they had since lost their copies, as after a restore, and then it must hold.
Keeping it costs its user a new grant, and dropping it would let a banned user in. [Dating the drop, or listing the bans in the map](dropped-issuer-revokes-through-stale-bridge.md), only moves that choice to a clock or to a race.

A bridge of 0.8.4 or earlier still signs after a rollback, until it is upgraded.

**Tests.** `TestADroppedIssuerRevokesNobodyThroughAHolderThatForgotNewBridges` and `TestADroppedIssuerRevokesNobodyThroughAHolderThatWentBackToBeforeNewBridges`, which both failed first.

**A second reader,** a model, agrees, also for the pair that a force has unseated. Naming the receipts' epoch in the ban would not help, since that pair can as well have confirmed it after the force and before the drop, and then it must hold. Only a clock could order the two, and keeping the ban is the safe side.
