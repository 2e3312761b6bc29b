# A wide HTTP stream that began after a future ID skipped messages when it resumed

**State:** fixed

**Found** by a model-run tester. With 33 channels and an `after` that was 20 s ahead, two of three posts never came, and no event said so.

**Cause.** The stream's IDs stood for all its channels by the request's ID. That holds only if the home saves nothing more before that ID.

**Fix.** The peer first reads the channels' heads. Where a home has none from that ID on, its newest head stands for the channels instead.

**Cost.** One read of heads before such a stream is ready, for up to a second. Without an answer by then, the stream's first IDs are as long as those of one from now.

**What failed.** At first that read had no limit of its own, and the tester found that a stalled shard's 503 then took 24 s. `TestAWideStreamOfAStalledShardIsAnsweredInTime` covers that.

**Test.** `TestAWideStreamThatBeganAheadOfItsHomesResumesExactly`, which failed first.

**The second cause.** Another model-run tester began such a stream while one of two shards was stalled. When it resumed it got 16 of 33 later posts, and one of 32 channels skipped as well.
A channel that can be placed turns a future ID into its head. One that was stalled or denied kept the ID, in Go as over HTTP. TypeScript has no start after an ID.

**The second fix.** Such a channel now starts as `Now` does, if the ID is later than both the call and what its home is known to have committed.
Lowering every ID to the committed time, as the study guessed, would repeat messages: that time is only a lower bound, and a reader's last ID is often later.
An ID of one of the home's own messages also stays, since the home must say whether it has lost that message.

**Its cost.** Like any start from now in a stall, the channel can bring messages from just before the call.

**Its tests.** `TestAStalledChannelThatBeganAfterAFutureIDResumesExactly` failed first. `TestAStalledChannelThatBeganAfterAPastIDRepeatsNothing` is its control.
