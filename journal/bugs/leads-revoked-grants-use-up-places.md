# Revoked added grants kept their places among the 60, so a later grant was refused

**State:** fixed

A model-run tester of leads found it. A peer dropped only added grants that had expired.

One that a bridge has turned down as a whole gives way when its place or its bytes are needed. Until then it is still shown, since the bridge may only have had an old map. One that is revoked in a single channel keeps its place.

Test: `TestRevokedGrantsGiveTheirPlacesToNewOnes`, which failed first.
