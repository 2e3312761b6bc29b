# On a slow link a Go peer's catch-up never yields a message

**State:** fixed

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** The waits for spans and pages were fixed, and so was a call's patience. A read was cancelled behind pages that were still arriving, and asked for again behind those.

**Fix.** No wait of a read or tail ends within 3 s of a page, or of part of a large frame, on its link. A bridge that sends is alive, and ends by itself what it cannot answer. Patience is checked between attempts, so a stalled home still fails a call beside a download.

**Cost.** Beside a download, such a call can fail later than its 12 s, by the time that one answer takes.

**Test.** `TestAPageThatTakesLongerThanAnyLimitArrives`, which failed first, and `TestAReadOfAStalledShardFailsInTimeBesideADownload`. The find's 300 messages come in 22 s.
