# A restore saved an erasure's deletions in the past

**State:** fixed

**Found** by a model-run tester. A reader that polled by time never got the deletion, which was dated 6 s before its last `complete_until`.

**Cause.** A tombstone that is made from an erasure has no deletion record, and so no time. The force saved it just after the backup's last message.

**Fix.** A deletion whose first time is unknown gets the time of the force, by the seats' clocks. That also covers the tombstones of the audit and of a spare's purge.
The erasure's own time would not do, since a reader may have polled between the erasure and its deletions.

**Cost.** A reader that had the first deletion gets a second. Deletions that earlier forces have saved keep their times, which are part of their IDs.

**Test.** `TestAForceSavesAnErasuresDeletionsAtItsOwnTime`.
