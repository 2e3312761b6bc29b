# The 0.8.4 client takes a storage with an unsent write to state for damaged

**State:** open

**Found** by a model-run tester. An app that went back from 0.9.0 with one unsent reaction got `damaged` from `open`.

**Cause.** Writes to state and posts with `as` are stored among the posts with another checksum, and 0.9.0 did not raise the format's number.

**Fix.** None. 0.8.4 calls a later format of `FileStorage` damaged too, so a new number would not help it, and would also lock out 0.9.0. Moving those entries to other keys would hide them from 0.9.0, which is the release that apps would go back to. The two read the same keys, so whatever 0.9.0 finds, 0.8.4 finds too. It knows no writes, so it can only call one damaged, or, given a checksum that it takes, publish it as a post.

**Cost.** None.

**Test.** In `known-leftovers.test.ts`, "the 0.8.4 client takes an unsent write to state for sound" is expected to fail. It applies that client's checksum, and does not run that client.
