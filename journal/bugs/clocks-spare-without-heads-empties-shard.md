# A force from a spare that lacked one file emptied the shard

**State:** fixed

**Found** by a model-run tester, who removed a spare's table of heads. The force succeeded with no posts, and the other seat deleted its whole spare.

**Cause.** The note listed no tables, so the seat took back whichever it found. The survivor's check follows each channel from its head, and so found nothing wrong with having none.

**Fix.** The note lists the tables, and a missing one is damage. Sizes are not listed, since a purge changes them, and a table that is cut short fails its own checksums.
For an older note, the survivor's check refuses a copy that has messages and no channel.

**Cost.** A missing table makes the bridge set its database aside, and refill all its shards.

**Test.** `TestASpareThatLacksAnyFileIsDamagedAndStays` and `TestACopyWithoutItsHeadsCannotBeginAnEpoch`, which failed first.
