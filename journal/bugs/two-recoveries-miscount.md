# Two `network recover` commands at once reported more posts than there were

**State:** fixed, but for a limit

**Found** by a model-run tester, on the real programs. The two reported 2,952 posts saved, of 2,672. None was saved twice.

**Cause.** A leader also calls a post saved if an earlier call has saved it, since that call's answer may have been lost. So each command counted the other's posts.

**Fix.** With `--yes`, the commands of one folder take turns in a shard, by a lock file. The second says that it waits.

**The limit.** Commands from two copies of the folder, or from one that cannot be written, still each count every post that they offered and that is now saved. Nothing is stored about who saved one.

**Cost.** An empty file in the folder for each shard that has been recovered. A second command waits for the first.

**Test.** `TestTwoRecoveriesAtOnceCountEachPostOnce` failed first, in three runs of three.
