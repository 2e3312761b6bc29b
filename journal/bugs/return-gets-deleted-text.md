# A TypeScript client that returned could get the text of a post that had been deleted

**State:** fixed

**Found** by a model-run tester.

**How it showed.** The client returned to a bridge that was just waking from a pause, 2 s after a deletion's acknowledgment. Its handler got the text, and then the deletion.

**Cause.** A bridge answers a return from its memory at once, and its home's word follows. The client gave the handler whatever continued its hash, without waiting for that word.

**Fix.** The client holds those runs until the word has come. If they include the deletion of one of them, or the word does not come, it drops them and reads. So it also holds with bridges of 0.9.0. Having the bridge refuse while it lags was not built, since it leaves a shorter pause open.

**Cost.** What a return has missed reaches the handler when its channels have caught up, and not run by run. That was not timed. In a stall it waits for the shard. A move to the standby is unchanged.

**Test.** "what a return brings waits for the home's word" in `follower.test.ts`.
