# After a second force, resets went back to the start, and all that had survived came again

**State:** partly fixed

It was a documented exception, and a model-run tester of the readers reproduced it (`readers-K8-needless-resets`).

**Cause.** A home trusted a fork only if the channel had a message of the reader's epoch, which a quiet one has not. It kept the ends of only four epochs. A tail's cursor did not say what its epoch descended from.

**Fix.** A home that descends from the reader's epoch cuts at that epoch's end. It keeps every end. A tail's place carries the last four, and goes back to the latest epoch that both sides descend from.

**Cost.** 13 bytes for each force in every write of `Progress`, and up to about 30 bytes of a tail's cursor for each shard that has been forced. A peer of 0.3.0 refuses such a cursor.

**What is left.** These readers end with the right messages, but get some again:

- A cursor or an ID from an epoch that a restored backup never had, in a channel. It holds one epoch and one time, and two chains that differ anywhere before it give the same cursor. The home cannot tell them apart.
- An ID of another channel, from an epoch whose end was never recorded (0.1.0) or was dropped (0.3.0 and 0.2.0). Nothing on the disk says where that was.

A stream of over 32 channels has one ID for a shard. If that is lost, each of those channels gets a `reset`, but one that lost nothing is reset to its own head, and drops nothing.

**Tests.** `TestAResetKeepsWhatAQuietChannelHasFromEarlierEpochs`, `TestAnIDThatManyForcesHaveKeptIsNotReset`, `TestATailFromAnEpochThatTheShardNeverHadKeepsWhatBothShare`.
`TestAReaderThatTheShardCannotPlaceGetsNothingAgain` is expected to fail.
