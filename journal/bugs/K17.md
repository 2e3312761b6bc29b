# A banned user's post could end unknown or refused instead of denied

**State:** fixed, apart from a limit

It was a known exception. It showed with a backend that answers a banned user with an error: for 30 s a Go peer's posts ended refused, or unknown if they had gone out on a link that was then turned away.

A bridge says when a revocation is why it rejects a grant. Once the backend has been asked to replace such a grant and has failed, a Go peer's sends are denied at once. Its subscriptions still wait, since they lose nothing by that.
Test: `TestARevokedUsersPostIsDeniedThoughItsBackendFails`, which failed first.

In TypeScript the post waited for as long as the backend failed, and under a ban from all channels even if the backend repeated the revoked grant, since no bridge admits that client to deny it.
Now a post is denied once a call of the backend that began after both the post and the news of the revocation has failed, or given the same grant. That call skips the backoff, so it comes within half a second.
A call from before the news does not count, or a phone that was offline would lose its outbox without the backend being asked.
The cost: if a backend revokes, means to issue narrower grants, and is down just then, waiting posts fail as `denied` where they used to be sent later.
Tests: "the post of a user who is banned" in `revoked.test.ts`, whose three cases failed first, and the last three of `grants.test.ts`. The very last, which failed first, has the client heed [a goodbye's word on what it crossed](ci-post-crosses-goodbye.md).

A Go peer also called a post unknown if it had no link for all of its 12 s, although the post had never left. That is now refused. `TestAPostThatNeverLeftItsPeerIsRefused` shows it, and so does the outbox's `TestWithoutALinkOnlyASendThatHasLeftEndsUnknown`, which failed first.

**The limit.** A post that went to a frozen bridge ends unknown. That answer is true: the sender hears the same as when the bridge saved the post just before the revocation reached it, and then froze.
Only the channel's home could tell them apart, and no bridge lets a revoked user in to ask. A link that could only settle sends would help a user who reaches another bridge. It was not built, since it would give revoked users a way to the leaders.
Comparing the post's time with the revocation's would not be safe, because the two can be milliseconds apart.
`TestARevokedUsersPostToAFrozenBridgeEndsUnknownAndIsNeverSaved` checks the answer, that the post is not saved when the bridge thaws, and that its repeat is denied.

No post that is made after the revocation is saved.
