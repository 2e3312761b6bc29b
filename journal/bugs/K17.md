# A banned user's post could end unknown or refused instead of denied

**State:** partly fixed

It was a known exception. It showed with a backend that answers a banned user with an error: for 30 s a Go peer's posts ended refused, or unknown if they had gone out on a link that was then turned away.

A bridge says when a revocation is why it rejects a grant. Once the backend has been asked to replace such a grant and has failed, a Go peer's sends are denied at once. Its subscriptions still wait, since they lose nothing by that.
Test: `TestARevokedUsersPostIsDeniedThoughItsBackendFails`, which failed first.

Open:

- A post that went to a frozen bridge ends unknown. The sender cannot know whether it was saved before the revocation, so no other answer would be true.
- In TypeScript the post waits for as long as the backend fails, while the status gives the cause. Its outbox is durable, and a denial there is promised to be final only after a fresh grant has failed too. Denying it sooner would throw posts away when a backend revokes, means to issue narrower grants, and is down. It was left so. `revoked.test.ts` shows it, as a test that is expected to fail.

No post that is made after the revocation is saved.
