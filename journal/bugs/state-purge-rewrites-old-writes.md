# Replacing a few old values rewrites all the writes of their hours

**State:** partly fixed

**Found** while [markers were made cheaper](../cheap-markers.md). `BenchmarkPurgeOfOldMarkers` stores eight periods of markers, and then replaces ten values from each. The purge of those 80 values rewrote 55 MB, of a store of 74 MB. On real bridges with slowed compactions, six of eight deleted posts were still on the disks after 8 to 13 minutes.

**Cause.** A value lies in the table of the period in which it was written, among that period's ended writes. Its purge rewrites that period. A user's marker for a channel can be days old when it is replaced, so each purge meets nearly every period. A bridge finished that whole purge before it looked for deletions again.

**Fix.** [Posts go first, and state has bounded turns](../purge-order.md). Values that were cleared or erased, or whose message has gone, have a turn of their own, with their entries' earlier values. In the same run, posts left the disks within 113 s and cleared entries within 133 s.

**What is left.** The purge rewrites as much as before. No answer is wrong in any of these cases, and the text goes in the end.

- **A value that has only been replaced can stay for longer than 5 minutes.** That happens once a bridge needs over about 4 minutes to rewrite all the periods that have one. By arithmetic, a shard of the million gains 200 MB in a period, so at 50 MB/s a bridge with one such seat gets there after three days of markers. With 30 days, a round takes 48 minutes for each seat, and the bridge rewrites all the time. In the run, six of eight such values were late.
- The order is kept in memory. After a start, values that had been erased and not yet purged wait with the replaced ones, even if their entry was or is then cleared. The same can happen to a value that ends while its seat copies the shard, builds its index afresh or does not follow its log.
- Each period with a cleared value is rewritten whole. So clearings that reach very many periods at once can be late, as the erasure of a prolific user's posts can.

The cure for all three is to keep current values apart from ended writes, or to [trim ended writes within hours](../cheap-markers.md#what-an-overwrite-leaves).

**Cost.** Replaced values now wait for posts and cleared values. The store keeps in memory which entries have a replaced value in which period, and that memory was not measured.

**Tests.** `TestADeletedPostWaitsForNoReplacedValues` and `TestAllValuesOfAWithdrawnEntryGoBeforeReplacedOnes` came with the fix, and fail if a turn has no end. `TestTurnsReachEveryReplacedValue` checks that nothing is left out. `TestThePurgeOfAReplacedValueSparesTheOtherWritesOfItsHour` shows the rewriting, and is expected to fail. No test in CI has a bridge's purge last more than one turn. Only the run on real bridges did.
