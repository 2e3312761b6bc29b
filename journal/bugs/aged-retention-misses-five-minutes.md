# Turning retention on left expired text on the disks for over 5 minutes

**State:** fixed

**Found** by a model-run tester of old stores, on the real programs. With 10.5 million messages from a year, the disks were free of expired text only after 705 s, and their use first rose.

**Cause.** The sweep looked up and deleted each message and its send key singly, although whole periods had expired.

**Fix.** For a backlog, each channel finds by a search its last message before the cutoff's period, and the points at which a reader may have forked. Once that is durable, Pebble cuts the periods out unread. The send keys are sorted by hash and hold no text, so one pass deletes the stale ones afterwards, in turns of 10 s. A stored cursor lets that pass outlast a restart.
With 10.5 million short messages, no file of the bridge that was searched had expired text after 300 s. A range deletion was not tried, since it frees nothing until compactions have carried it down.

**Cost.** The hashes of expired send keys outlast the text. They can stay for good if a spare is taken back, or a table of keys is mended, before the pass has ended. They change no answer, since each hit is checked against its record.
If a search meets a damaged table, the seat sweeps singly until that is mended. Former seats, spares and `damaged-N` folders still erase message by message.

**Tests.** `TestABacklogsTextGoesWithoutAWriteForEachMessage` fails without the fix. `TestDroppingPeriodsLeavesWhatSweepingThemWould`, `TestABacklogGoesWhereverThePowerFails` and `TestABacklogIsNotDroppedFromACopyThatHasBeenReplaced` guard it.
