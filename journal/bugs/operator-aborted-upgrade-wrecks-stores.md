# Going back after an upgrade was cut short made bridges set their databases aside

**State:** fixed

**Found** by a model-run tester, who stopped 0.8.0 while it counted posts, and started 0.7.0 again. Two of three bridges took their data for damaged, and none of 1,200 posts was served.

**Cause.** A migration wrote the new format's values first, and raised the label last. The older release accepted the label, and called the values damage. The steps from format 2 and to format 6 did the same with new kinds of key.

**Fix.** The first write of a migration is a synced label with the current format, which older releases refuse. One more byte in it says which format is complete, so the next start goes on from there. Every step can run again, also over what an interrupted 0.8.0 has left.
The copy from format 1 is unchanged: it writes only keys that format 1 never reads, and switches in one batch.

**Cost.** An upgrade that has begun cannot be taken back, except from a backup. The manual said so already.

**Test.** `TestACutMigrationLeavesTheOldFormatOrOneThatOlderReleasesRefuse` cuts the start from each format at every sync, as a power cut and as a kill.
