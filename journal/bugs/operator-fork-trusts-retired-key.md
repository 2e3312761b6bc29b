# Bridges that knew of a fork went on trusting a key that the other side had retired

**State:** partly fixed

**Found** by reading the code, and then shown by the test. The retired key's holder kept its feeds, and so could read every channel until `reconcile`.

**Cause.** Bridges heeded a rival's issuers and retention, and not its retired keys.

**Fix.** They go by their map less the bridges that a rival has retired, by the rule of `reconcile`.

**What remains.** By that rule a key stays trusted while it has a seat on the bridge's own side. It may hold the second copy of messages, and a forced shard does not begin without it. `network check` fails meanwhile.
Shutting it out could also stop the side on which a shard has been saving, and `reconcile`, which goes by the side that runs, would then give up that side's messages. So it was not built.

**Test.** `TestABridgeShutsOutASpareKeyThatARivalMapHasRetired`. `TestABridgeShutsOutASeatedKeyThatARivalMapHasRetired` shows the rest, and is expected to fail.
