# A following backup stopped for good after a force, if anyone had taken a reaction back

**State:** fixed

**Found** by a model-run tester. The recovery was complete, and the backup said that the force had lost messages.

**Cause.** A recovery does not save the clearing of an entry that has no value. The backup wanted its record in the new copy.

**Fix.** A write that the backup's set shows to be cleared or erased need not survive. A clearing lives on in its tombstone.

**Cost.** None is known, and nothing was measured.

**Test.** `TestASpareWithAValueAndItsClearingIsRedundantThoughAForceHasLostBoth`.
