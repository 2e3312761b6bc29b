# Once a flood had made the disks low, nothing could be deleted

**State:** fixed

**Found** by a model-run tester. `erase` failed after 30 s, and a moderator got 429.

**Cause.** The leader refused a deletion as it does a post.

**Fix.** Deletions pass for as long as two seats take entries, which is down to half of the low mark.

**Test.** `TestLowDisksRefusePostsAndTakeDeletions`, seen failing.

**Cost.** Deletions can use up the room between the two marks.
