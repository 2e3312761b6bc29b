# An expired deletion does not cover the first copy of a retried post

**State:** open

**Found** by a model-run tester. A restore lost a post, whose retry was saved and deleted. A second restore undid a retention, from a backup with the first copy, and served its text.

**Cause.** A trace is looked up by its stamp, and its hash covers the salt's date.

**Not tried yet.** Hash only what a retry keeps, and match records up to the trace's time. By reading, spares and `damaged-N` folders heed no traces either.

**Test.** `TestTheTraceOfARetryCoversThePostsFirstCopy` is expected to fail.
