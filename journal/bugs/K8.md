# After a second force, resets went back to the start, and all that had survived came again

**State:** fixed

It was a documented exception, and a model-run tester of the readers reproduced it (`readers-K8-needless-resets`).

**Cause.** A home trusted a fork only if the channel had a message of the reader's epoch, which a quiet one has not. It kept the ends of only four epochs. A tail's cursor did not say what its epoch descended from.

**Fix.** A home that descends from the reader's epoch cuts at that epoch's end. It keeps every end. A tail's place carries the last four, and goes back to the latest epoch that both sides descend from.

**Cost.** 13 bytes for each force in every write of `Progress`, and up to about 30 bytes of a tail's cursor for each shard that has been forced.

**Channels' cursors** had the tail's fault too, and were mended later. After the restore of a backup from before a force, the home had never had the reader's epoch, and reset it to the start.
Each span now has the shard's last four ends as opaque text, and a cursor past epoch 0 carries it as `ends`. So do stored positions, the TypeScript client's storage, and a stream's event ids, also where one ID stands for a shard.
Tails and channels share one rule, `View.parting`. A cursor grows by about 14 characters for each force, and on a network that was never forced nothing changes. Stored cursors work as they did.

Two other places for the ends were weighed, and not built. The map would serve bare IDs too, but it is signed before the survivor knows where its epoch ends, and an old copy of it lacks them.
Each channel's own last message of each epoch would be a stronger proof, but a stream of 2,000 channels would repeat them all in every event.

**Limits.** These readers end with the right messages, but a `reset` to the channel's start brings some again:

- One that holds only an ID, or a cursor without `ends`, from an epoch that the restored backup never had. That epoch may have begun from any older backup, and all those histories give the same ID. No node has anything else of it.
- One whose epoch is more than four forces past the latest that it shares with the backup.
- One after another channel's ID, from an epoch whose end was never recorded (0.1.0) or was dropped (0.3.0 and 0.2.0). Nothing on the disk says where that was.

A stream of over 32 channels has one ID for a shard. If that is lost, each of those channels gets a `reset`, but one that lost nothing is reset to its own head, and drops nothing.

An end is a time, so it assumes one history for each epoch. By reading, a backup of messages that an unnoticed rollback then lost breaks that, if it is restored later. That holds for tails, and for cursors of that epoch itself, too.

**Tests.** `TestAResetKeepsWhatAQuietChannelHasFromEarlierEpochs`, `TestAnIDThatManyForcesHaveKeptIsNotReset`, `TestATailFromAnEpochThatTheShardNeverHadKeepsWhatBothShare`.
For channels, `TestAReaderInAnEpochThatTheShardNeverHadKeepsWhatBothShare` covers Go and HTTP, and `ends.test.ts` TypeScript. `TestAReaderFromAnEpochThatTheShardSkippedKeepsWhatItsEndsVouchFor` has replaced the test that was expected to fail.

**A second reader,** a model, agreed for bare IDs and unrecorded ends. Four forces are a chosen bound, and [the last case is real](watches-K8-restore-after-rollback-resets-too-little.md).
