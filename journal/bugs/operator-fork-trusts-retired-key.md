# Bridges that knew of a fork went on trusting a key that the other side had retired

**State:** partly fixed

**Found** by reading the code, and then shown by the test. The retired key's holder kept its feeds, and so could read every channel until `reconcile`.

**Cause.** Bridges heeded a rival's issuers and retention, and not its retired keys.

**Fix.** They go by their map less the bridges that a rival has retired, by the rule of `reconcile`.

**What remains.** By that rule a key stays trusted while it has a seat on the bridge's own side. It may hold the second copy of messages, and a forced shard does not begin without it. `network check` fails meanwhile.
Shutting it out was tried, by giving its seat a key that nobody has. That stops the leak, but with one more bridge down the shard refused posts that it saves today.
By reading, `reconcile`, which goes by the side that runs, could then give up the messages of the side that had been saving. A loss is worse than the leak, so it was taken back.

**Test.** `TestABridgeShutsOutASpareKeyThatARivalMapHasRetired`. `TestABridgeShutsOutASeatedKeyThatARivalMapHasRetired` shows the rest, and is expected to fail.
