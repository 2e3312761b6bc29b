# The Go outbox's `Cancel` said "not saved" for posts that were in the channel

**State:** fixed

**Found** by a model-run tester, in two ways. A post was cancelled in doubt, and its repeat was cancelled before it left. And a failed post was sent again and saved, and then cancelled by its first handle.

**Cause.** The doubt went with the cancelled post. The first handle knew nothing of the repeat.

**Fix.** The outbox's folder keeps hashes of the keys of the last 10,000 posts that were cancelled in doubt. A failed post's handle leads to its repeat.

**Cost.** One more synced write when a post is cancelled in doubt.

**Tests.** `TestARepeatOfAPostThatWasCancelledInDoubtMayBeSavedAfterARestart` and `TestTheHandleOfAFailedPostCancelsItsRepeat`.
