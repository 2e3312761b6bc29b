# A Go subscription reported a revocation after up to 10 s, if each new grant was different and still void

**State:** fixed

**Found** by a model-run tester of [the fix for grants of a revocation's second](clients-regrant-after-revoke-drops-posts.md), which caused it. The stream ended after 5 to 9 s, and at once before. No message leaked, and posts were denied in 3 s.

**Cause,** by reading. Each fresh grant clears the rejection, so the verdict waits for a later dial.

**Fix.** That change was taken back before its release. In the one that replaced it, the peer knows the revocation, and so needs no dial to see that a fresh grant is void.

**Test.** `TestABackendThatDatesItsGrantsByTheLoginHasSaidNo` wants the post and the subscription denied within 3 s.
