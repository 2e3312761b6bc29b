# After a force, the chat page kept text that was deleted in a closed channel

**State:** fixed

**Found** by a model-run tester in a real browser. The page had stored seq 1 to 5, a force lost 3 to 5, and a deletion took seq 3.

**Cause.** The page compared only `seq` and the count of deletions, which a force uses again.

**Fix.** It also compares the epoch and the time, and forgets the count at a watch's `reset`. That costs one catch-up after a force, in each closed channel that has had a deletion.

**What failed.** After a rollback that took the clocks back too, another tester found the new head within the stored place by all three. So after a `reset` the stored place counts for nothing until the next catch-up. That case of the test failed first.

**Test.** `page-sweep.test.ts`. It needs the new arguments, so only the tester's script was seen to fail first.
