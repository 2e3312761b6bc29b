# A post's bytes crashed a bridge at every start, once its database had been set aside

**State:** fixed

**Found** by a model-run tester, whose payloads held a chunk with a right checksum and half a write. The bridge panicked within a second of each start.

**Cause.** The purge took the payload for a chunk, as in [the forged erasure](disks-payload-forges-erasure.md), and handed it to Pebble's reader of batches, which trusts its input. A checksum inside a payload made the reader of tables panic in the same way.

**Fix.** That of the forged erasure. Batches are also read by a reader that checks every length and the count of writes. Catching the panic was not enough, since Pebble's reader uses unchecked pointers, and the file would never have been purged.

**Cost.** No more than that fix's.

**Tests.** `TestAnOlderLogsPayloadDoesNotContinueALog` and `TestAChecksumInAPayloadDoesNotEndItsBlock`, which both panicked first, and `FuzzAnyBatchLeavesThoseBeforeIt`.
