# A burst of state closed a follower's connection, or held up its posts

**State:** fixed

One model-run tester had a slow follower lose its link at each burst of 700 large values. Another saw posts wait 9 s behind one answer on a slow link.

**Cause.** A bridge merged 5 s of changes into one answer of any size, and only the receiver checked a frame's size.

**Fix.** An answer ends at a page's size, with `more` set. A link checks each frame where it is queued, and an answer that is too large fails only its request. [The design](../state-reads-under-load.md) has the measurements and the cost.

**Test.** `TestBurstsComeInPagesThatAddUpToTheState`, `TestAnswersWithChangesGrowOnlyOnALinkThatTakesThemQuickly` and `TestAFrameThatIsTooLargeNeverLeaves`.
