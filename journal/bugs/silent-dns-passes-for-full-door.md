# A lookup that timed out passed for a full door's hang-up

**State:** fixed

**Found** by a model-run tester, on the real programs. 36 Go peers on WebSockets started where the network was dead. After the cut, the slowest needed 13.6 s to connect to idle bridges, where 3 s are promised.

**Cause.** Any dial that failed by itself after 8 to 10.9 s was taken for one that a crowded door had turned away. The peer then makes one dial at a time, with pauses. A resolver gives up after 10 s.

**Fix.** A dial that never had a connection was not turned away. The Go driver tells the uplink so, and the TypeScript client goes by Node's error. A browser does not say why a dial has failed, so it can still be misled.

In one run of the tester's script, the slowest peer then needed 3.5 s, since a lookup that is under way must still time out.

**Cost.** A peer whose lookups time out goes on dialling at its usual pace. Those dials were not counted.

**Tests.** `TestLookupsThatTimeOutPassForNoCrowd` and `hung-up.test.ts`.
