# Once a force had given up a bad block, no `export` finished

**State:** fixed

**Found** by a model-run tester of [the survivor's check](late-force-bad-block-takes-whole-shard.md). After `force --empty`, the export printed 12 of 68 messages, exited 1 and blamed retention. History and tails were right.
Giving up also freed the keys of the messages that went, so the retry of a deleted one was saved anew.

**Cause.** A tail reports what was given up as an expiry in the middle of its walk, and `export` took any expiry for one that had overtaken it.
A send key lives only as long as its record, and other seats get their keys from the records.

**Fix.** The home's answer says that it was a force (`given_up`), and `export` notes that and goes on. The home could not just keep silent to a tail that began after the force, since a place does not say when its tail began.
For each deleted message that it gives up, the survivor saves a new deletion under that message's user and key. A list of keys beside the records would have needed a new format and a part in each snapshot, and seats that differed in it would have applied a retry differently.

**Cost.** Readers get those deletions a second time, in the author's name. A retry gets "the send key already names another payload".

**What is left.** A deleted message inside the damage has lost its key with its record. The list is in memory, so a survivor that restarts between giving up and beginning the epoch frees those keys too.
Both are within promise 3, which holds a key for as long as its message is kept.

**Test.** `TestAnExportGoesOnPastWhatAForceHasGivenUp`, `TestReadersAreToldOfWhatIsGivenUpAndMissNothingElse` and `TestADeletedMessageThatIsGivenUpKeepsItsSendKeyAtEverySeat`. The find's script passes, also with `--key`.

**Since then.** In place of `TestADeletedMessageThatIsGivenUpKeepsItsSendKeyAtEverySeat` there is now `TestADeletedMessageThatIsGivenUpKeepsItsSendKey`.
In place of `TestReadersAreToldOfWhatIsGivenUpAndMissNothingElse` there is now `TestReadersAreToldOfAChannelsStartThatIsGivenUpAndMissNothingElse`.
