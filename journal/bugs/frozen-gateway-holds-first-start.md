# With one of three gateways frozen, a new Go peer needed 15 to 60 s to connect

**State:** partly fixed

**Found** by a model-run tester. The peer had no map, and only the balancer's URL.

**Cause.** A first dial got less than 15 s only while another seed was untried.

**Fix.** A URL may lead elsewhere next time, so its dials always get 2, 4, 8 and then 15 s.

**Cost.** A first dial that needs over 2 s, as on a very slow link, is made once or twice more.

**What is left.** In a rerun of the tester's script, 11 of 12 Go peers connected within 6.1 s, and one needed 29 s. Each new dial can meet the frozen gateway again. TypeScript dials again only after 4.6 s, since a browser cannot see how far its first dial has come.

**Test.** The transcript `gateways-frozen-at-first-start.txt`, in Go and TypeScript. In `known-leftovers.test.ts`, "a new client gets past a frozen gateway within 3 s, as a Go peer does" is expected to fail.
