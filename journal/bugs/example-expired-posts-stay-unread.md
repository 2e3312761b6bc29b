# In the example app, posts that had expired unread kept their badge

**State:** fixed

**Found** by a model-run tester.

**Cause.** `markRead` did nothing for a timeline without records.

**Fix.** If all has expired, the head becomes the marker.

**Cost.** The example writes a marker for such a channel. The product is unchanged.

**Test.** "with 3 posts expired…", in `chat-app-parts.test.ts`.
