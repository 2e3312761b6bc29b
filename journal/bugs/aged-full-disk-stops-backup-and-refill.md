# A bridge with a full disk could feed no backup and refill no seat

**State:** fixed

**Found** by a model-run tester of the fix for [the memory of refills](channels-compare-bursts-memory.md), on the real programs. No release had it. A shard had 12,000 channels, and its two holders had 512 KiB free. An emptied seat was not refilled, and a following backup mostly did not catch up.

**Cause.** The sender wrote its marks to a scratch file however little room there was. Each try failed, after taking the last bytes that the log had.

**Fix.** With under 256 MiB free, the sender keeps its marks in memory.

**Cost.** Such a sender holds about 200 bytes for each channel, outside its budget. Falling back only after a failed write was rejected, since a write to the log in that moment ends the bridge.

**Test.** `TestARefillsSenderWritesNothingToAFullDisk` fails without the fix.
