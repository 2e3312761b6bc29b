# A recovery dropped whole channels that other seats had

**State:** fixed

**Found** by a model-run tester, whose random damage to all three copies once cost 338 posts, with no lost record. The other seats' `damaged-N` folders had them.

**Cause.** A recovery asked other sources only for holes, and a hole needs a later record or a head. In that run the survivor's table of records was deleted and a small table was overwritten, probably that of the heads.
The run's files are gone, but a survivor without both loses its channels in the same way in a test.

**Fix.** A recovery asks each of its folders and both seats for the IDs of their records, and takes those that lie outside its own channels. It then takes later heads, and makes records again from any log and send key. A folder with only its progress left is enough to begin from.
A message counts if it is from no later than the copy had reached, and within its epoch's end, so nothing returns that an earlier force gave up. A source that has another message in one of the copy's places is of another history, and supplies only what a hash or the copy's own send key proves.

**Options.** Going on past the copy's own time would keep more IDs, but the rest of its log would then no longer follow from its state. Those posts are [handed in](force-from-backup-ignores-newer-folder.md) instead.

**Tests.** `TestARecoveryGivesUpOnlyWhatNoSourceHas` and the others in `sources_test.go`.

**Cost.** Every recovery waits for both seats, which read their folders three or more times and send about 80 bytes for each record. A copy that grows is read up to four more times.
