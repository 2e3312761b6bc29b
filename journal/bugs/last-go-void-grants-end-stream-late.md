# A Go subscription reports a revocation after up to 10 s, if each new grant is different and still void

**State:** open

**Found** by a model-run tester of [the fix for grants of a revocation's second](clients-regrant-after-revoke-drops-posts.md), which caused it. The stream ended after 5 to 9 s, and at once before. No message leaked, and posts were denied in 3 s.

**Cause,** by reading. Each fresh grant clears the rejection, so the verdict waits for a later dial.

**Why it stays.** No fix was tried. The change was kept, since the old bug dropped posts after half of all revocations, with a backend that did nothing wrong.

**Test.** `TestASubscriptionWhoseNewGrantsAllDifferAndStayVoidIsDeniedInTime`, which is expected to fail.
