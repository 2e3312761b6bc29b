# A bridge and `shardline revoke` that shared a file of revocations lost each other's lines

**State:** fixed

**Found** by reading the code, and then shown by the test, in which half of the bans went. It takes a bridge that runs with the map in the operator's folder. No user was seen to get in: the bridges have their other files, and only a restore onto new hosts rests on this one.

**Cause.** The command locked the file, and the bridge did not. Its hourly trim replaced the file with what it had read before, and two appends could take the same offset.

**Fix.** The file beside a map takes the lock itself, for every write.

**Cost.** A bridge makes an empty `MAP.lock` beside its map.

**Test.** `TestWritersOfTheFileBesideAMapLoseNoneOfEachOthersBans`, which failed first.
