# One passing read error made a bridge delete its spare, the last copy

**State:** fixed

**Found** by a model-run tester, who made one read of a spare's note fail.

**Cause.** Any failure to open, read or parse the note counted as no note, and a spare without a note as half written. A following backup's comparison passed for the same reason, and also led to a deletion.

**Fix.** A spare is now worthless only on proof: while it is being written or deleted, its note is called `void`. A read error is returned, and the bridge exits.
A note that is missing, garbled or fails its new checksum is damage, so the database is set aside with its spare, from which a force can recover.

**Cost.** Two more syncs for each spare. A damaged note now makes the bridge refill all its shards.

**Test.** `TestAPassingReadErrorCostsNoSpare` and `TestNoFlippedBitChangesWhatASpareClaims`, which failed first.
