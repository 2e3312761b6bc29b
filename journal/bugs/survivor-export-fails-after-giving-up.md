# Once a force has given up a bad block, no `export` finishes

**State:** open

**Found** by a model-run tester of [the survivor's check](late-force-bad-block-takes-whole-shard.md). After `force --empty`, the export prints 12 of 68 messages, exits 1 and blames retention. History and tails are right.
Giving up also frees the keys of the messages that go, so the retry of a deleted one is saved anew (`run --key`).

**Cause.** A tail reports what was given up as an expiry in the middle of its walk, and `export` takes any expiry for one that has overtaken it.

**Tried.** Nothing yet.

**Test.** `test/known/run survivor-export-fails-after-giving-up`, which is expected to fail.
