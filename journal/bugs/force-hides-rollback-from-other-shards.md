# A later force hid a rollback from readers after that shard's ID

**State:** partly fixed

**Found** by a model-run second reader of `internal/bridge/foreignids.go`, who then reproduced it on real bridges.

Three hosts went back to snapshots, which no bridge could detect, and their two shards went on. One shard was later forced.
A reader of the other shard then resumed after a lost ID of the forced one. It got no `reset`, and so would have kept messages that the rollback had taken. Before the force, the same call got one.

**Cause.** The bridge [asks the ID's own home](typescript-K6-history-after-other-homes-id.md) whether a rollback has lost the ID. If that home was in a later epoch, it put the loss down to the force.

**Fix.** The home's answer says where each epoch ended. An ID that is lost although it lies before its epoch's end was not cut off by a force, so it counts as rolled back.
One such answer is now enough. Before, the answer for the call's last channel in that home decided, even if it was an error; that was found by reading, and has no test.

With only that, the test still failed in 29 of 40 runs, always in the call right after the force and never in the next. The first guess, that the force had cut the epoch before the ID, was wrong.
The bridge took a passing refusal by the ID's home for its last word. It now asks again every 100 ms, within the same 2.5 s, unless that home is stalled.

**Cost.** A read after an ID that lies in a gap can now wait up to 2.5 s for a home that refuses, as it already did for one that is silent.

**What is left.** A force can still hide an undetected rollback from such a reader in these cases, which were not run:

- The force cut off the ID's time too. Every node then holds what it would after a plain force beside an election in the other shard, so this is a limit.
- The ID's epoch had rival forces, which can explain its loss as well.
- The ID's shard has been forced more than four times since, because an answer carries only four ends.

**Test.** `TestARollbackResetsEveryChannelOfAReaderAfterOneShardsID` ends with the force, and failed before the fix.
