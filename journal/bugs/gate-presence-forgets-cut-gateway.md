# Presence called a connected user offline, once their gateway had been cut off from shard 0 for 30 s

**State:** fixed

A model-run tester cut a gateway off from shard 0's three bridges, among six. Its phone stayed connected and posted to shard 1. Presence said unknown for 30 s, and then offline.

**Cause.** Only shard 0's bridges ask the gateways, and they forget a card after 30 s.

**Fix.** A gateway already sends its card to each other bridge in turn. Every bridge now names the cards that it has in its answer, and the whole is partial if shard 0 lacks one. To have every bridge with a card ask its gateway would have cost up to ten times as many questions.

**Cost.** Four bytes for each gateway in each bridge's answer.

**Test.** `TestNobodyIsOfflineWhileAGatewayIsHeardButNotByShardZero`.
