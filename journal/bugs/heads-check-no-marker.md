# After a force, an unread count from `Heads` can be too low

**State:** open

**Found** by a model-run reader of the manual.

**How it shows.** Ada has read 100 posts, a force loses the last 5, and 5 new ones come. `Heads` and `POST /v1/heads` give 100 posts again, so the manual's subtraction shows nothing unread.

**Cause.** The heads are right, but her marker is lost. [A watch](watch-N9-force-hides-unread-posts.md) takes markers and checks them. These two calls take none.

**What is safe.** Open a watch, give it the markers, and close it once each channel has a head.

**Test.** `TestHeadsCountUnreadPostsAfterAForceHasLostAMarker` is expected to fail.
