# A table that Pebble gave up as a start ended could stay on the disk

**State:** fixed

**Found** by CI, which refused a release for it: `TestABacklogGoesWhereverThePowerFails` "gave up waiting for expired text to leave the disk".

**Cause.** The product's. A start puts removals off until the database has shown that it is whole: `sharedDisk.Remove` only lists the
name, and `Open` then removes what is listed. Pebble removes obsolete tables from a goroutine of its own. That could see that removals
were put off, lose its processor, and list the name after `Open` had been through the list. After a power cut there are many such tables, and some have expired text.

A running bridge goes through the list again with each round of its purge, so there the table stayed for a second, or until the purge's rest had ended.
Whatever opens a store without that upkeep, as the test does, kept it until the next start.

**How it was found.** A copy of the test opened each crashed disk four times, on crowded cores, and printed the list when text stayed. That happened in 7 of about 9,800 starts,
and each time a table was still listed. My first guesses were wrong: a version that Pebble releases without deleting its files, and a compaction that an excise cancels.

**Fix.** One lock covers both the listing of a name and the end of the putting off. The same copy of the test then passed 31196 starts of 31196.

**Cost.** One uncontended lock for each file that is removed.

**Test.** `TestATableThatIsRemovedAsAStartEndsDoesNotStay` fails in 20 runs of 20 without the lock. The test that CI refused is unchanged.
