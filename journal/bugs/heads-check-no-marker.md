# After a force, an unread count from `Heads` can be too low

**State:** open

**Found** by a model-run reader of the manual.

**How it shows.** Ada has read 100 posts, a force loses the last 5, and 5 new ones come. `Heads` and `POST /v1/heads` give 100 posts again, so the manual's subtraction shows nothing unread.

**Cause.** The heads are right, but her marker is lost. [A watch](watch-N9-force-hides-unread-posts.md) takes markers and checks them. These two calls take none.

**A fix that was left out.** [This patch](../heads-with-markers.patch) has both calls take markers. It adds a Go method and two fields over HTTP, and this release adds no API, so it is not in the product.

**Why it needs new API.** A call names only channels, so Ada gets the same answer as a user who had read 95 posts and has a sound marker. He needs the count 100, and she needs 105.
Raising the count at a force would give him, and every other sound marker, unread posts that do not exist. Nor does a home know how many posts it has lost.

**What is safe.** Open a watch, give it the markers, and close it once each channel has a head.

**Test.** `TestHeadsCountUnreadPostsAfterAForceHasLostAMarker` is expected to fail.
