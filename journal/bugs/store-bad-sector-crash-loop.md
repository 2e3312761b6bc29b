# A table that gave read errors put its bridge in a crash loop

**State:** fixed

A model-run tester of the store found it: 46 exits in 90 s, and no mending.

**Cause.** Only the scrub took a failed read for damage. A compaction, an apply or a lookup took it for a dead disk.

**Fix.** The store's file system turns any errno of a read into Pebble's corruption error, so every reader treats it as a wrong byte.

The test then hung, and showed more. Pebble counts a table's keys in the background, and tries again at once if the table does not open. Each such error also rested all compactions. Only a failed compaction rests them now, a damaged table is opened again slowly, and the log line comes once a second at most.

**Cost.** A read error that would have passed also causes a mending, or outside records and send keys a refill.

**Test.** `TestATableThatCannotBeReadIsMended`.
