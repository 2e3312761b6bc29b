# A bridge that was frozen or cut off during a revocation gave the user later messages, and saved its posts

**State:** fixed

A model-run tester of access found it, in 11 of 16 rounds. Feeds and Raft resumed at once, while bans waited for a comparison every 250 ms, and the leader trusted the forwarding bridge.

Bans travel with messages (`internal/bridge/bans.go`): every link between bridges carries the sender's bans ahead of all else, when it opens and as each new one comes, and a relay is told before the next push or beat. A forwarded send names the grant that allowed it, and the seat that would save it checks that against its own bans and issuers.

A digest in each `Fresh` was considered. It would have held every club's message for a tick, and does not cover a seat that feeds itself. A lease would have stalled delivery whenever comparisons were slow.
The cost: a new ban is one small frame on every link between bridges, a feed link's Hello has 2 KB of digests, and a seats' link that opens on differing bans waits two round trips. A bridge of 0.3.0 keeps its own fault until it is upgraded.

Test: `TestABridgeThatMissedABanGivesAndTakesNothingForItsUser`, which failed first on a saved post. The leaked message is a race that it did not show on the old code; the tester's script did, and holds now.
