# An expired deletion does not cover the first copy of a retried post

**State:** partly fixed

**Found** by a model-run tester. A restore lost a post, whose retry was saved and deleted. A second restore undid a retention, from a backup with the first copy, and served its text.

**Cause.** A trace was looked up only by its stamp, and its hash covers the salt's date.

**Fix.** The trace of a message from a forced epoch also has four bytes of a hash of its device, channel and key. For a post of an earlier epoch that matches those, the seat tries each date that the retry's salt can have had.
The post is deleted only if one of them gives the trace's whole hash. The four bytes lie in a field that traces did not use, so no format changes.

**Cost.** Whoever has a bridge's disk can check a guess of such a message's device, channel and key. Beside 0.8.3, one deletion can leave two traces.

**Still open.** A trace that an earlier release made lacks the four bytes, and nothing is left to compute them from. By reading, spares and `damaged-N` folders heed no traces.

**Test.** `TestTheTraceOfARetryCoversThePostsFirstCopy` now runs a store's pass, with five traces that must not match. It used to ask about a first copy that was already erased, which has no text to serve and no salt to try.
