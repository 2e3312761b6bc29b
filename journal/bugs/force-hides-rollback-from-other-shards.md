# A later force hid a rollback from readers after that shard's ID

**State:** fixed

**Found** by a model-run second reader of `internal/bridge/foreignids.go`, who then reproduced it on real bridges.

Three hosts went back to snapshots, which no bridge could detect, and their two shards went on. One shard was later forced.
A reader of the other shard then resumed after a lost ID of the forced one. It got no `reset`, and so would have kept messages that the rollback had taken. Before the force, the same call got one.

**Cause.** The bridge [asks the ID's own home](typescript-K6-history-after-other-homes-id.md) whether a rollback has lost the ID. If that home was in a later epoch, it put the loss down to the force.

**The first fix** went by where each epoch had ended. An ID that was lost although it lay before its epoch's end had not been cut off by a force, so it counted as rolled back.
One such answer is now enough. Before, the answer for the call's last channel in that home decided, even if it was an error; that was found by reading, and has no test.

With only that, the test still failed in 29 of 40 runs, always in the call right after the force and never in the next. The first guess, that the force had cut the epoch before the ID, was wrong.
The bridge took a passing refusal by the ID's home for its last word. It now asks again every 100 ms, within the same 2.5 s, unless that home is stalled.

**Cost.** A read after an ID that lies in a gap can now wait up to 2.5 s for a home that refuses, as it already did for one that is silent.

**That left three cases.** The force could have cut off the ID's time too, the ID's epoch could have had rival forces, or the shard could have been forced more than four times, since an answer carries only four ends.
The first had been taken for a limit, because every node then holds what it would after a plain force beside an election in the other shard. But the two histories need not be told apart: one answer is right for both.

**Fix.** The bridge no longer asks why the ID's own home has lost it. If it has, every other home in whose gap the ID lies resets the reader to its last message before the ID.
After a rollback that drops what was lost. After a plain force it drops nothing. The other option was to have the home judge by all its ends, which would have mended only the last case.

**Cost of that.** A channel whose shard was not forced can get a `reset` that drops nothing, if the reader resumes after a lost message of another shard and its own shard had an election at that time.
If its clock has not yet reached the lost ID's time, the `reset` goes to the channel's start.

**Tests.** `TestARollbackResetsEveryChannelOfAReaderAfterOneShardsID` ends with five forces, and `TestAForceThatCutsAnIDOffHidesNoRollbackOfAnotherShard` has the first case. Both failed before the fix. Rival forces now take the same path, and were not run with a rollback.
