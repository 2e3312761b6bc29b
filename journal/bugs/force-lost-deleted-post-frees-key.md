# A restore that lost a post and its deletion freed its send key, so a retry brought the text back

**State:** fixed

**Found** by a model-run tester of [K12's fix](K12.md). A post is saved and deleted after a backup, which is then restored with `--empty` beside two seats that have both.

**Cause.** The epoch began only with the deletions of messages that the survivor had. Any lost message's key is free again, so that its sender can repeat it, and this one was no exception.

**Fix.** The post's tombstone in [the set of deletions](../deletions.md) holds its key, and the leader turns a retry away before the log. A retry that was saved before any bridge told of the deletion is deleted when one does.

**Second fix.** A follower could learn of the tombstone first, find nothing to delete, and go on. If the leader then saved a retry and died before it learnt too, the retry stayed.
Each seat now looks a post up as it stores it, and gives a tombstone that covers it a new place in the set. That changes no outcome, so seats may still differ in what they know.
Having the follower wait for the leader's merge would have left the same race with any later leader.

**Cost.** In a shard that has been forced, each seat makes one more look-up for each post, and the leader two. The leader's first took about 2 µs; the others were not timed.

**The limit.** A retry that was saved meanwhile from another device stays. The tombstone has no text to compare, and the salt that would prove it is known only to the first device.
So it looks the same as a new post under that key, which was acknowledged and must not be lost.

**Test.** `TestARestoreKeepsTheKeyOfADeletedPostThatItLoses` failed before. `TestALateBridgeHasARetryDeletedAndNoOtherPostUnderItsKey` covers the late bridge,
and `TestASeatMeetsATombstoneAgainWhenItStoresARetryOfItsMessage` the follower.
