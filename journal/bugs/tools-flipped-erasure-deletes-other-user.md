# One flipped bit in the folder's erasures deleted another user's messages

**State:** fixed

**Found** by a model-run tester of the operator's tools. A bit of `user1040` flipped in `network.map.erasures.1`, and `network check` deleted all 10 posts of `user1041`.

**Cause.** The file had no checksum, and a check or a force sent whatever it read. Reading the code showed a second mistake: only the highest time of each user and shard was kept. A force can take the time back, so an earlier epoch's entry could hide a later one's.

**Fix.** Each entry has a checksum, and a field of an unknown name is an error. A damaged entry is reported and left out, and the others are still given. Entries of earlier releases get their checksums when they are first read, so damage from before then cannot be told. An entry now replaces another only if it reaches as far in both time and epoch.

**Cost.** One more field in each entry. The file keeps its name, since earlier releases skip that field, and under a new name would find no erasures.

**Test.** The three in `internal/cli/operate/erasures_test.go`, which all failed first. The find holds.
