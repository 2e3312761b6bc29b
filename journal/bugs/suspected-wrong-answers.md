# A watch had no reset, and the chat page could count deletions as unread

**State:** fixed

Model-run testers found these by reading, and later reproduced them. They have entries of their own: [after a force](watch-N9-force-hides-unread-posts.md), [after a rollback](watch-N10-rollback-hides-unread-posts.md), and [on the page](page-counts-scrolling-and-deleted-text.md).
