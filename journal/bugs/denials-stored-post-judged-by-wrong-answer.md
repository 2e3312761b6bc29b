# A Go outbox judged a post by the wrong answer of a slow backend

**State:** fixed

**Found** by a model-run tester of [the new rule](../denials.md). With calls of 3.2 to 3.9 s a forbidden post never failed, which that rule had caused. With calls of 2 s an allowed post failed, as in 0.9.0.

**Cause.** Each repeat was judged afresh, by whether a grant had arrived during it. That ignored when the grant's call had begun.

**Fix.** The outbox's post keeps the moment of its first send. It fails only once a later call has brought a grant, or let a ban stand. That is checked as each send ends, whatever has ended it. A send that was turned away unsent, behind a denied one, is repeated.

The first fix kept those moments in the peer, and looked at them only when a bridge denied the post itself. So a post still failed after a lifted ban if the backend took over 3 s, or with an older post that was denied.

**Cost.** A forbidden post that is queued behind another can need one more call of the backend, and a second more, to fail.

**Tests.** `TestAStoredPostFailsOnlyByACallThatBeganAfterIt`, `TestAStoredPostOutlastsASlowBackendAfterABanIsLifted` and `TestAStoredPostDoesNotFailForTheDenialOfAnOlderOne`.
