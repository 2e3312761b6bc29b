# Bridges whose map's folder did not last went back to an old map

**State:** fixed

**Found** by a model-run tester who ran bridges as in containers, with a lasting data folder and a fresh copy of a shipped map at each start. When all three restarted, an old retention deleted 20 of 20 messages, and a dropped issuer was trusted.

**Cause.** All that remembered the newest map lay beside the given one, and its absence passed for a first start. The same held for forks and for proofs of rollbacks. A read-only map was refused, which led to the scratch copy.

**Fix.**

- The maps and the proofs are kept in the data folder too, and that copy must be durable before the bridge acts. The given map and its folder may be read-only. `--notes` names another place for the second copies.
- A bridge that starts lets nothing expire until most seated bridges have shown it their maps. It already admitted no peer until then, but now one that remembers no map does not count toward that majority.
- A seat hears no fellow that has a later map until it has been shown that map.
- Earlier releases left no map in the data folder, and an upgrade stops all bridges. So a bridge whose data has run under a later version than any that it knows admits nobody and expires nothing, and says why.

Refusing to start without the notes was the other way. It would have left such a network no way to run.

**Cost.** A change of the map is one more synced file. Retention waits on a bridge that has restarted while most others are out of reach.

**A limit.** The witness shows that a data folder has gone back only if it outlasts that folder. A bridge whose only lasting volume is put back to a snapshot has exactly the files of one that was stopped at that time.
Stalling whenever the witness is missing would stall at every restart. So it counts as a whole host that has gone back, which other bridges' marks reveal, and `network check` names each bridge that has lost its notes.

**Tests.** The four in `test/e2e/container_test.go`. All but the one for `--notes` failed first.
