# A deleted post's text stayed in a `damaged-N` folder if a force had lost the post and it was sent again

**State:** fixed

**Found** by a model-run tester.

**Cause.** Records there were looked up only by their stamps, and the retry has another.

**Fix.** They are also looked up by their send keys. A file is read again for a tombstone of a later epoch, unless the bridge's own copy shows that the force kept all of that file's records. A record whose key is damaged has no channel, and is still known only by its stamp.

**Test.** `TestDeletingARetryTakesTheLostPostsTextOutOfAFolder`, seen failing.

**Cost.** After a force, each purge that follows a deletion reads the files with lost posts again. A bridge without a copy of the shard reads all of that shard's files from before the force.
