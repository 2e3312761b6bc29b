# A force gave up messages of which a sound copy was at hand

**State:** fixed

**Found** by a model-run tester, who read [the code for lost records](../lost-records.md) before its release. Tests of the store confirmed each case.

**Cause.** A survivor filled a hole only from its end, where its own next hash vouches for a record. Another seat's copy that ended within the hole therefore gave nothing, and was then replaced by lost records.

A recovery also goes by the number that each write has in Pebble's files. A spare that has been taken back has its number only in the manifest, so the ranges that were deleted to make room for it seemed newer.
Until a compaction had dropped those, the recovery found an empty shard.

**Fix.** The survivor also fills a hole from its start. A hash that follows from its own proves nothing there, since any fork has one too. So it takes a record only if its own index of send keys has that ID.
A seat notes that its copy is a spare, and a recovery then lets no range hide a write without a number. A recovery also keeps the seat's vote, without which a leader's last entries passed for committed.

**Still lost.** The start of a hole is given up if the survivor's send keys for it are damaged too.

**Tests.** `TestASalvageTakesTheStartOfAHoleFromACopyThatEndsWithinIt`, `TestARecoveryFindsASpareThatHasJustBeenTakenBack` and `TestARecoveryRemembersWhomTheSeatVotedFor` failed before.
