# A bridge whose messages took half of its disk never refilled after damage

**State:** fixed

**Found** by a model-run tester. One flipped bit set a database of 345 MB aside on a disk of 800 MB. The refill stopped with "the disk is full", and the seat stayed vacant.

**Cause.** The folder could go only once the seat was cleared, and the seat needed the folder's room.

**Fix.** While the disk is low, the bridge [compares the folder](damaged-folder-deleted-uncompared.md) with the holders. It deletes a shard's tables of records, [in steps](seats-force-discards-refill-after-shedding.md), once every other holder has vouched for all that the folder has of that shard. The logs and tombstones stay until the seats are whole. If a holder cannot answer, the tables stay and the log names the folder. If one lacks a message, the whole folder stays.
Deleting only the tables whose records have been refilled was considered. A refill goes by channel and a table has many channels, so the disk could fill before any table was complete.

**Test.** `TestDamagedDataMakesRoomForTheRefillOnceBothOtherHoldersVouch`, seen failing. The tester's script holds.

**Cost.** Until such a refill ends, the shard has two copies, as it has after a lost disk.
