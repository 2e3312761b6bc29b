# In the example app, posts that had expired unread kept their badge

**State:** fixed

**Found** by by a model-run tester.

**Cause.** `markRead` did nothing for a timeline without records.

**Fix.** If all has expired, the head becomes the marker.

**Test.** "with 3 posts expired…", in `chat-app-parts.test.ts`.
