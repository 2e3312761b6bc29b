# A relay served a dropped issuer's user for ten minutes, and likewise a user whose revocation it had not heard

**State:** fixed, apart from a limit

It was a known exception. A model-run tester of leads showed the first half on new links. The second showed in the relay's core: one that was cut off from its bridge, or whose bridge was, went on passing its parent's messages down.

A ticket's signed `user` names its grant's issuer, and a relay ends and refuses the tickets of an issuer that its map lacks. Relays get such a map first. The issuer went into that field because a new signed one would have had relays of 0.3.0 refuse every ticket during an upgrade.
A relay serves a channel only for 5 s (plus the bridge's stated slack) after its bridge last showed that it was current for that home, which comes behind the bridge's bans. Its children then fall back on their own bridges.

That left those 5 s, and a shorter time would break every tree at each failover. So a relay also passes its latest bans to each child, ahead of the next message and in the same write. A parent's word counts for only 7 s, and only in a channel that it feeds. One that lies can thus send no peer back to its bridge that it could not send there by withholding.

At first that word counted in all of a relay's channels, and was passed on in all. A model-run tester showed two faults in that. A lie spread from tree to tree, into channels that the liar could not read. And since trees overlap, a relay had to ignore word of the same user for 28 s to stop echoes, which made it ignore a second, true ban. One channel's tree has no cycle, so that rule is gone.

**The limit.** A relay that hears neither its bridge nor an honest parent cannot tell a ban from none. For those 5 s it may give the user messages that it has already. Maps do not travel down the tree, so such a relay can also serve a dropped issuer's user for 5 s.

Tests: `TestARelayEndsTheTicketsOfADroppedIssuerOrABannedUser`, `TestARelayThatMayHaveMissedABanPassesNothingOn`, `TestARelayThatHasJustLostTouchHearsOfABanFromItsParent`, `TestAParentThatLiesHarmsOnlyTheChannelsThatItFeeds` and `TestAParentsWordCountsSoonAfterAnEarlierBanHasEnded`, all of the relay's core.

Its find is `leads-K16-relay-serves-dropped-issuer`.
