# With one of three gateways frozen, a new Go peer needed 15 to 60 s to connect

**State:** partly fixed

**Found** by a model-run tester. The peer had no map, and only the balancer's URL.

**Cause.** A first dial got less than 15 s only while another seed was untried.

**Fix.** A URL may lead elsewhere next time, so its dials always get 2, 4, 8 and then 15 s. TypeScript at first still bore with its first dial for 4.6 s. A client with one URL and no map now gives its first three 2 s each, as one that knows of gateways does.

**Cost.** A first dial that needs over 2 s, as on a very slow link, is made once or twice more. In a crowd, such a new client can lose its place in line as often.

**What is left.** In a rerun of the tester's script, 11 of 12 Go peers connected within 6.1 s, and one needed 29 s. Each new dial can meet the frozen gateway again. No client can choose where the balancer leads it, so only the balancer's own health check ends that. Keeping every dial at 2 s would shorten the wait, and shut out each device whose link needs longer.

**Test.** The transcript `gateways-frozen-at-first-start.txt`, in Go and TypeScript. In `known-leftovers.test.ts`, "a new client gets past a frozen gateway within 3 s, as a Go peer does".
`TestKnownANewPeerGetsPastThreeDialsToAFrozenGatewayInTime` is expected to fail: the fourth dial comes after 14 s.
