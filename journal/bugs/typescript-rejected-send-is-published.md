# A post that `send` had rejected for a full disk was published at the next start

**State:** fixed

**Found** by a model-run tester of the TypeScript client, who made the syncs fail. The app repeated the post, and the channel had it twice.

**Cause.** A batch whose sync failed stayed whole in the log.

**Fix.** A failed append is taken back: the old mark is put back if need be, the log is cut to its last good end, and synced. If that fails too, the storage's error has `inDoubt`, and `send`'s has `maybeSaved` and the `key`.

**Wrong guess.** The first form let a write succeed when only its mark had failed, since the batch was on the disk. The seeded tests of damage refused that: an unmarked batch that is damaged later passes for a torn one, and is lost without a word.

**Cost.** One read of the mark for each log.

**Test.** `log.test.ts`, "a write that rejects is not there at the next opening" and "a write that no sync can take back is in doubt"; `store-faults.test.ts`, "a send that the storage could neither take nor rule out".
