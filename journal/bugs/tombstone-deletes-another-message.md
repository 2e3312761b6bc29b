# A tombstone could delete a message that nobody had deleted

**State:** fixed

**Found** by a model-run tester, who read [the set of deletions](../deletions.md) before its release. Tests of the store confirmed both cases.

**Cause.** A survivor announces the deletion of a message that it has given up as damaged, since readers may still have the text. It took any tombstone from before its own last stamp for such a one.
But a tombstone can be of another history, as when a leader that was cut off has logged a post, and its user is later erased. The force then saved a deletion with that post's `seq`, and clients carry a deletion out by its `seq`.
If the `seq` lay past the channel's end, the survivor panicked.

The second case needs retention. A device that posts the same text under the same key, after the first has expired, looks just like a retry. A former seat erased that post if a bridge that had been away still told of the old tombstone.

**Fix.** The survivor announces such a deletion only if that `seq` has a lost record or lies among the removed messages. A former seat looks for a retry only while its own cutoff has not freed the key.
In a log, a tombstone covers only attempts from about its message's time.

**Cost.** A logged retry from much later stays in a former seat or a `damaged-N` folder until it has a tombstone of its own. It gets one when the shard deletes it, but not if a second force loses it first.

**Tests.** `TestAForceDeletesNoSeqThatAnotherHistoryGaveToADeletedPost` and `TestATombstoneThatHasExpiredSparesALaterPostWithItsKeyAndText` failed before.
