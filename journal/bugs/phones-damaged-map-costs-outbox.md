# One flipped bit in FileStorage's cached map cost the device's key and its unsent posts

**State:** fixed

**Found** by a model-run tester of phones. `Client.open` rejected as `damaged`, and the manual's remedy is an empty storage.

**Cause.** The client forgave a map that did not parse, but `FileStorage` checks each value and throws before that.

**Fix.** Every value that the client can do without is read through `getSpare`, which turns reported damage into no bytes: the map, the pass, a cursor's time, the purge's mark, and the network's key while the map proves it.

**Cost.** None.

**Test.** `store-faults.test.ts`, "a storage that itself reports damage to … loses nothing".
