# A moderator who may not post got a final denial while her grant was being replaced

**State:** fixed

**Found** by a model-run tester. 10 of 10 deletions got 403 after a revocation, though the backend went on granting.

**Cause.** The peer judged every deletion by the right to post.

**Fix.** The bridge gives the reason, and the guess beside 0.9.0 accepts either right.

**Cost.** None.

**Test.** `TestEveryCallMeetsTheCasesOfDenials`, the case `a-kick-and-a-slow-clock`.
