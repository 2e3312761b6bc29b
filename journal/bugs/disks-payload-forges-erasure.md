# A post's bytes were read as an erasure, which deleted another user's messages on every bridge

**State:** fixed

**Found** by a model-run tester. A user posted payloads that looked like a chunk of a write-ahead log, with an erasure inside. One flipped bit then made one bridge set its database aside, and all 20 messages of the victim were deleted on all three.

**Cause.** Pebble wrote new logs over old ones, so a log ended in the middle of an old payload. The purge of a `damaged-N` folder searched such bytes for anything with a right checksum, and added the tombstones that it found to the live set.

Reading the other readers of raw files showed the same mistake five more times.

| where | what a payload could be taken for |
| --- | --- |
| A reused log, just behind its last write | The next batch, also by Pebble itself after a plain crash |
| A table without its index | The checksum that ends its block, and then a block |
| A table that was cut short | Its index and footer |
| The search through damaged bytes | A long record, which hid the deleted text behind it |
| Any value, whatever its key | A record, which was then blanked (by reading only) |

**Fix.** Structure is only ever followed, from places where no payload can lie.

- Every log gets a new file. That is the only way to protect Pebble's own replay.
- `rawfile` is the one reader of logs, for the purge and the recovery alike. A chunk counts only if sound chunks lead to it from the start of its page.
- In a log that an earlier release has reused, the page in which the log ends proves nothing. The purge takes no tombstone or clue from it. A recovery takes its batches only while their numbers follow on.
- A table's blocks are found by the sizes in their headers. Pebble is shown only what lies behind them, and an index must agree with them.
- The search looks inside each find too, and clears nothing until it has seen all.

**Cost.** A sync of a new file is slower. [purge.md](../purge.md) measured 381 to 476 µs against 170 µs, and that is on every ack's path. Tombstones behind a damaged chunk are no longer taken from the rest of its 32 KiB page. A payload can have more of the damaged bytes around it cleared, which no recovery reads.

**Considered and dropped.** A log's number is no secret, so asking for it is not enough. Having a second bridge confirm a salvaged tombstone would lose just those that the salvage is for. Zeroing a log before reuse would write everything twice.

**What is left.** Pebble replays the logs of 0.8.0 once more, at the upgrade. And a table that is cut exactly at a forged footer, and has a block's header damaged too, can be byte for byte another table with one damaged block.

**Tests.** `TestOnlyBytesThatNoUserCanHaveWrittenAddATombstone`, `TestNoLogIsWrittenOverAnOlderOnesPayloads` and `TestAPayloadThatLooksLikeALongRecordHidesNoDeletedText`, and the tests and three fuzz targets in `rawfile/forgery_test.go`.

**Measured cost.** 0.8.0 and d3d83cf1, which has this fix among many others, ran three times in turn on four cores of an idle machine.
In `BenchmarkSaveAt3000` the median ack took 1.56 to 1.88 ms before and 1.78 to 1.88 ms after, and the 99th percentile 7.8 to 8.6 ms and 9.1 to 12.1 ms.
`BenchmarkSaveFlatOut` saved 23,000 to 27,300 a second before, and 26,700 to 28,500 after.
