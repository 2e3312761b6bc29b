# A relay served a dropped issuer's user for ten minutes, and likewise a user whose revocation it had not heard

**State:** partly fixed

It was a known exception. A model-run tester of leads showed the first half on new links. The second showed in the relay's core: one that was cut off from its bridge, or whose bridge was, went on passing its parent's messages down.

A ticket's signed `user` names its grant's issuer, and a relay ends and refuses the tickets of an issuer that its map lacks. Relays get such a map first. The issuer went into that field because a new signed one would have had relays of 0.3.0 refuse every ticket during an upgrade.
A relay serves a channel only for 5 s (plus the bridge's stated slack) after its bridge last showed that it was current for that home, which comes behind the bridge's bans. Its children then fall back on their own bridges.

What remains: a relay that has just lost touch can serve a revoked user for those 5 s, where one in touch takes 2 s. A shorter time would break every tree at each failover. Relays of 0.3.0, and tickets from its bridges, keep the old fault.

Tests: `TestARelayEndsTheTicketsOfADroppedIssuerOrABannedUser` and `TestARelayThatMayHaveMissedABanPassesNothingOn`, which failed first. `TestARelayThatHasJustLostTouchStopsWithinTwoSeconds` shows what remains, and is expected to fail.

Its find is `leads-K16-relay-serves-dropped-issuer`.
