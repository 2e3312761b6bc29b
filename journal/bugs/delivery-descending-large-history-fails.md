# A descending `History` of large messages fails from a far home

**State:** fixed

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** The bridge gathered all 128 messages of a piece, a round trip for each two, before it sent the first.

**Fix.** It fetches the piece's first page, and then the rest from the end, in parts that begin at as many messages, and [grow](apps-descending-history-crawls.md). Each goes out as it comes.

**Cost.** The whole read is no quicker: 34 s for the find's 16 MB at 300 ms.

**Test.** `TestDescendingHistoryOfLargeMessagesBeginsAtOnceFromAFarHome`, which failed first. The find holds.
