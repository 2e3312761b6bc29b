# A bridge that could not store a new map went on by the old one

**State:** fixed

A model-run tester of disks found it, with the map on a full or read-only disk beside a sound data disk. After `--retention 0` that bridge kept the lead
and logged cutoffs, so all three seats deleted messages. It also kept honouring a dropped issuer.

`adopt` dropped a map that it could not store, and nothing else noticed. The bridge now exits, as for any other failed write, and it already refused to
start until it can replace its map. Following the map in memory was the other choice, but seats rely on a map being durable before they act on it.

The cost is availability: a change of the map stops each bridge whose map's disk is full. Test: `TestABridgeThatCannotStoreANewMapDoesNotGoOnByTheOld`.
