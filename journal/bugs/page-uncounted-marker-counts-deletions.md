# The chat page counted deletions as unread behind a marker that had no count (N16)

**State:** fixed

**Found** by a model-run tester. Two posts and four deletions after such a marker counted as six unread posts.

**Cause.** A marker could learn its count of posts only from a head at its own `seq`. Once the channel had moved on, the page took every later record for a post.

**Fix.** The page reads up to 200 records back from the head, and counts the posts among them. If they reach the marker, it has its exact count from then on. If they do not, the sidebar shows a lower bound, such as "200+". Reading all the way back was rejected, since one badge could then cost megabytes.

**Cost.** One read for each such marker.

**Test.** "a marker without a count takes no deletion for unread" in `page.test.ts`.
