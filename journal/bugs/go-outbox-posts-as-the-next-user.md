# A Go outbox saved one user's post as another's

**State:** fixed

**Found** by a model-run tester. Ada posted while offline, and the app's `Grant` then began to return Bob's grants. When the network came back, her post was saved as Bob's.
The same test with a backend that was only down showed a second fault: once the grant had expired, the waiting post failed for good as denied.

**Cause.** The outbox checked the user of the peer's last link before each send, but the next link belongs to whomever its grant names. It also took every denial for a verdict on the post.

**Fix.** While an outbox is open, another user's grant counts as a failure of the callback, so it reaches no bridge. A post that is denied while the peer's grant is expired is tried again.

**Test.** `TestAPostOnItsWayWaitsWhileItsUserIsSignedOut`, whose two cases failed first.
