# A revoked backup could go on reading tombstones

**State:** fixed

**Found** by a model-run tester, who read the code and then reproduced it on real bridges. No release had it.

A program with a following backup's link could ask for the shard's deletions again and again after its grant was revoked or had ended. It learnt the channel, user, send key and time of each later deleted message, but no text.

**Cause.** The seat checked the grant before each round, and the other side decided when a round's pages of tombstones ended.

**Fix.** The seat checks the grant before each page, once the request for it has come.

**Test.** `TestARevokedBackupIsToldOfNoMoreDeletions` failed before the fix.
