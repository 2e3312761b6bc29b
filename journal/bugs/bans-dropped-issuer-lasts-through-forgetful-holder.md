# A dropped issuer's revocation lasts if two former holders both go by a map from before the network grew

**State:** open

**Found** by reading, while [the plainer case](bans-dropped-issuer-lasts-after-growth.md) was mended, and then shown in a test. The second former holder also loses its data folder and its notes, and starts with the first map.
A dropped issuer's revocation at the two then binds every bridge. By reading, the same happens if the second runs 0.8.1.

**Cause.** Both list three bridges, of which only one has not signed, so they make the ban final. Other bridges take a final ban on any bridge's word.

**Why it is open.** No fix has been tried, for lack of time. A bridge that has lost its map could withhold its receipt until it has caught up.

**Test.** `TestADroppedIssuerRevokesNobodyThroughAHolderThatForgotNewBridges` is expected to fail.
