# A bridge with many seats on a narrow link never refilled

**State:** fixed

**Found** by a model-run tester of the operator's tools. With 16 seats on 2 Mbit/s, the link carried 46 MB for 6.4 MB of messages, and no seat became ready. `network replace` waited without end.

**Cause.** All transfers run at once, each with a piece of 256 KiB under way, and both ends gave a whole piece 15 s. Under about 140 kbit/s for each seat, every piece was thrown away.

**Fix.** The 15 s are now for silence. The receiver reports a piece that is slow to arrive, as peers' links do, and that restarts the time at both ends. Releases before skip those reports. Marks go in packets an eighth as large. Mending shares the code.
The tester's script now refills all 16 seats in 37 s.

**Cost.** A report of a few bytes every 150 ms while a piece trickles in.

**Test.** `TestATransferGoesOnForAsLongAsBytesArrive`, which failed first.
