# After a force from a seat in mid-refill, a deletion can never be delivered

**State:** open

**Found** by a model-run tester of the operator's fixes. History shows the message as deleted, but a reader that has the text and was away gets no deletion, and deleting it again saves none.

**Cause.** A staged deletion erases its target at once, and the force drops what is staged. An erased record is taken as proof that its deletion is in the channel.

**Tried.** Nothing was built. Erasing only when a snapshot is installed would read all that is staged again, while the seat stands still. The force could save the deletions that it drops as new ones.

**Test.** `test/known/run maps-midrefill-force-drops-deletion`, which is expected to fail.
