# A Go deletion was told to wait out slow mode

**State:** fixed

**Found** by a model-run tester, from reading.

**Cause.** A deletion that was queued behind a post got that post's refusal, with slow mode's whole hint. Slow mode does not apply to deletions.

**Fix.** Behind a post that must wait for over a second, a deletion is refused with a hint of 0.25 s. It does not pass the post, since a caller can count on a lane ending together.

**Cost.** None.

**Test.** `TestADeletionDoesNotWaitOutSlowModeWithThePostBeforeIt`.
