# A Go outbox judged a post by the wrong answer of a slow backend

**State:** partly fixed

**Found** by a model-run tester of [the new rule](../denials.md). With calls of 3.2 to 3.9 s a forbidden post never failed, which that rule had caused. With calls of 2 s an allowed post failed, as in 0.9.0.

**Cause.** Each repeat was judged afresh, by whether a grant had arrived during it. That ignored when the grant's call had begun.

**Fix.** The peer remembers when a denied post was first sent. It fails only once a later call has brought a grant, or let a ban stand.

**Still open.** A post can fail after a ban in all channels is lifted, if the backend takes over 3 s. So can one that is queued behind an older post that is denied. Keeping that moment in the outbox's own post would mend both.

**Test.** `TestAStoredPostFailsOnlyByACallThatBeganAfterIt`. `TestKnownAStoredPostOutlastsASlowBackendAfterABanIsLifted` is expected to fail.
