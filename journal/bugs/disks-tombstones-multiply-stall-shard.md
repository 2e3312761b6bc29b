# After a repeated erase, tombstones multiplied at each new bridge until seats hung

**State:** fixed

**Found** by a model-run tester, who erased 30 users twice and then replaced bridges in turn. The sixth to tenth newcomer never became ready.

**Cause.** All tombstones of one name were a list under one key. A merge sent the whole list once for each member's place, and the receiver looked for repeats in its database but not in the page. So each hop squared the copies, and each look-up read them all under the lock that applying needs.

**Fix.** Format 8 stores each tombstone under a key with a hash of its content, and a place names just that one. Pages lose their repeats when they are sent and when they arrive, so a bridge of 0.8.0 does no harm to a newer one.
The migration writes each set again without repeats, also in a backup when that is opened. Spares hold no tombstones. A damaged table of the set is cut out, as it is in a running bridge.

**Cost.** A key is 24 bytes longer in three places. Looking up a name is a short scan, which cannot use a table's filter. After its upgrade a bridge tells its whole set once more, since its places are new.

**Considered and dropped.** Removing repeats from the lists needs no new format, but every writer would have to remember it. Keeping the old places would have kept one for each copy.

**Tests.** `TestTombstonesDoNotMultiplyFromBridgeToBridge`, `TestTheUpgradeShrinksASetThatHasGrown` (2,000 copies were told as 4,000,000) and `TestTheUpgradeCutsOutADamagedTableOfTheSet`.
