# After a pause of 4 s, a seat served deleted messages' text for good

**State:** fixed

A model-run tester of the store found it. A follower thawed, got a snapshot, and meanwhile applied the entries that had waited in its socket.

**Cause.** The snapshot staged a message erased, with its deletion. The log then wrote the message again with its payload. The channel noted that, but only a later transfer read the note, and the head moved past the deletion.

**Fix.** The batch that installs a snapshot carries out again every deletion that such a channel's head passes. It holds the state's lock, so nothing comes between. Refusing the snapshot was no choice there, since Raft has taken it by then. Leaving staged records alone would have missed a target that had expired at an earlier sender.

The upgrade to format 3 audits every deletion before the bridge answers, and purges what it erases. A bridge that 0.3.0's own programs had spoiled this way served 9 deleted texts before its upgrade, and none after, with none on its disk.

**Cost.** Such an install reads what was staged for that channel. For the upgrade's, see [the manifest](store-manifest-damage-goes-unnoticed.md).

**Tests.** `TestEntriesAppliedDuringASnapshotBringNoTextBack`, and `TestASpoiledStoreHealsWhenItIsUpgraded` on a folder that 0.3.0's store wrote.
