# A sender's repeat can publish a deleted post again

**State:** open

**Found** by a model-run tester. A post was saved after a backup, and its user's other device deleted it. All three disks were lost, and the restore replaced one host. The first device's next send saved the text again, which the backup never had.
The same happens in a force if only the unheard holders had the post and its deletion. It is then deleted again if they return.

**Cause.** A sender [repeats its recent posts](stranded-posts-return-out-of-order.md), and forgets one only if it has deleted that itself. No bridge in reach has the tombstone.

**Options.** None has been tried. A client could forget a post whose deletion it reads, and a force from a backup could name no epochs to repeat. Each would only narrow it.

**Test.** `TestASenderDoesNotRepeatAPostThatAnotherDeviceHasDeleted` is expected to fail.
