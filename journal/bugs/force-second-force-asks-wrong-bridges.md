# A second force asked the first one's dead bridges, and not those that it unseated

**State:** fixed

**Found** by a model-run tester of [the fix for a hand-copied force](operator-pending-force-goes-out-with-minority.md). The epoch began without `--empty`, and lost 20 messages that two running bridges held.

**Cause.** The map had one name for each seat. While it did not record the first force as begun, the old name took the present holder's place.

**Fix.** It has room for six, the present holders first. All are asked at once, so that costs no more time. A third such force in a row can push the first one's out.

[The online force](../online-force.md) has since replaced that rule. The command now asks every bridge itself, after the shard has stopped.

**Test.** `TestAForceGivesUpNothingThatWasSavedAfterItsPreview`.
