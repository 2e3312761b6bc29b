# Overload is accepted and delivered late, where it should be refused

**State:** open

Load runs showed three cases ([surges](../surges.md)): the first second of thirty times the posts (25 s), a flood that fills a small network's processors (up to 19 s), and ten times what a shard can save on half a core (5.9 s).

Admission looks at a home's log and at the network's budget of deliveries. It does not see a queue in front of the home, or at the peers, and a home hears of the others' load only after the flood has begun.
Feedback from the peers' lag was built earlier, and was too slow.

Test, expected to fail: `TestKnownAFloodThatFillsABridgesProcessorIsRefusedOrOnTime` in `test/sim/sendsim`. With 2 ms of the front bridge's time for each attempt, saved posts take 12.1 s. With 1 ms they take 4.4 s.
It shows the second case. The other two have no test.

**Tried, and taken back** (6d5c2a7). Senders' repeats keep a starved bridge's queue full. With an unanswered attempt trusted for 1.5 s on its own link, patience of up to 3 s, and one post in flight after a later word, that test took 4.8 s with no send unknown, and K22's seeds failed 5 times of 40 where they had failed 10.
But a lost attempt after slow answers was then repeated too late, which `waiting.test.ts` forbids. A form that keeps that repeat within 1.6 s is left to try.
