# A dropped issuer's revocation lasts if two former holders both go by a map from before the network grew

**State:** partly fixed

**Found** by reading, while [the plainer case](bans-dropped-issuer-lasts-after-growth.md) was mended, and then shown in a test. The second former holder also loses its data folder and its notes, and starts with the first map.
A dropped issuer's revocation at the two then binds every bridge. By reading, the same happens if the second runs 0.8.1.

**Cause.** Both list three bridges, of which only one has not signed, so they make the ban final. Other bridges take a final ban on any bridge's word.

**Fix.** A bridge that is out of touch with a shard signs no receipt while its word on the bans and the map does not count, which is from a start without them until it has heard from most bridges. It still saves and enforces the pending ban.

**Cost.** Beside a stalled shard, a revocation that needs such a bridge's receipt stays unconfirmed until that bridge has caught up.

**What is left.** A bridge of 0.8.3 or earlier still signs. By reading, so does one whose data folder and notes both go back to a copy from before the network grew, since it cannot tell.

**Test.** `TestADroppedIssuerRevokesNobodyThroughAHolderThatForgotNewBridges`, which failed first.
