# Overload is accepted and delivered late, where it should be refused

**State:** open

Load runs showed three cases ([surges](../surges.md)): the first second of thirty times the posts (25 s), a flood that fills a small network's processors (up to 19 s), and ten times what a shard can save on half a core (5.9 s).

Admission looks at a home's log and at the network's budget of deliveries. It does not see a queue in front of the home, or at the peers, and a home hears of the others' load only after the flood has begun.
Feedback from the peers' lag was built earlier, and was too slow. No fix was tried in this round.

Test, expected to fail: `TestKnownAFloodThatFillsABridgesProcessorIsRefusedOrOnTime` in `test/sim/sendsim`. With 2 ms of the front bridge's time for each attempt, saved posts take 12.1 s. With 1 ms they take 4.4 s.
It shows the second case. The other two have no test.
