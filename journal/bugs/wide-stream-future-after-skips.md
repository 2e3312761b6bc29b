# A wide HTTP stream that began after a future ID skipped messages when it resumed

**State:** partly fixed

**Found** by a model-run tester. With 33 channels and an `after` that was 20 s ahead, two of three posts never came, and no event said so.

**Cause.** The stream's IDs stood for all its channels by the request's ID. That holds only if the home saves nothing more before that ID.

**Fix.** The peer first reads the channels' heads. Where a home has none from that ID on, its newest head stands for the channels instead.

**Cost.** One read of heads before such a stream is ready, for up to a second. Without an answer by then, the stream's first IDs are as long as those of one from now. A channel that is stalled or denied at the start still resumes after the ID that was asked for.

**What failed.** At first that read had no limit of its own, and the tester found that a stalled shard's 503 then took 24 s. `TestAWideStreamOfAStalledShardIsAnsweredInTime` covers that.

**Test.** `TestAWideStreamThatBeganAheadOfItsHomesResumesExactly`, which failed first.

**Still open.** Another model-run tester began such a stream while one of two shards was stalled. When it resumed it got 16 of 33 later posts, and one of 32 channels skipped as well. No fix was tried. `TestAStalledChannelThatBeganAfterAFutureIDResumesExactly` is expected to fail.
