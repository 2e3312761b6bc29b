# A longer retention brought an expired post's preview back

**State:** fixed

**Found** by a model-run tester who read the code, and then ran four bridges. Posts expired under a retention of 10 s, which was then raised to an hour. A watcher at another bridge got the start of an expired post.

**Cause.** A seat keeps a watched channel's summary in memory, and expiry adds no record that would change it. Each bridge hid expired previews by the retention in its present map.

**Fix.** When the retention changes, a seat reads its previews from the disk again, which goes by the logged cutoff, and sends them to its followers.

**Cost.** One read for each previewed channel at each change of the retention. That left a race, and [a rule that follows the cutoff](watch-preview-outlives-late-cutoff.md) has replaced it.

**Tests.** `TestALongerRetentionBringsNoExpiredPreviewBack`, which failed first. `TestAForceBringsNoDeletedPreviewBack` tries the same with a deletion that a force loses, and has always passed.
