# Returning holders did not hand in the posts that a force had given up for damage

**State:** partly fixed

**Found** by a model-run tester, in two ways. After a force from a survivor with one bad block, its 14 posts stayed lost although both other holders returned whole. After a recovery from an unfinished refill, 167 of 400 did. `network remove` then retired the only sound copies.

**Cause.** A returning bridge took every message up to the old epoch's end for shared.

**Fix.** It first asks a holder to vouch for each channel's last such message, whose hash covers all before it. It offers every post of a channel that fails that, and the leader passes over those that it has. The wire is unchanged.

**Not taken.** An end for each channel in the map or the log would cover short channels, but not holes. Offering every post after every force would send the whole shard.

**Cost.** The bridge reads its copy twice, and sends each such channel whole, again at each start until it is removed. A post comes back with a new ID, behind later ones, and its lost record stays. So a reader that had it before the force gets it again, with the same user and key and no `reset`.

**The last fix.** The hand-in is gone. [Sifting](../../docs/recovery.md#sifting) finds such a post, and `network recover` saves it with [its first ID](../first-id.md). A reader that had it before the damage knows it by that ID, which also deletes it.

**Left.** A reader that had the post before the damage still gets it a second time, with no `reset`, and must know it by its first ID. No test is expected to fail for that.

**Tests.** `TestEverySeatLeadsFromAFirstIDToTheRecoveredPost`, and `TestARecoveryBringsBackWhatAForceGaveUpForDamage`.
