# `erase` went at the pace of a channel's own limit, and used it up

**State:** fixed

**Found** by reading the code, and then shown by the test. With a burst of 5, the leader admitted 5 deletions and then refused the channel's next post.

**Cause.** Each deletion counted as one of the channel's posts, so the limit that an operator sets against a flood held up its removal.

**Fix.** A moderator's deletions, which those of `erase` are, do not count towards a channel's messages a second, [nor its bytes](operator-erase-held-to-user-limit.md). Its audience still bounds them.

**Test.** `TestAModeratorsDeletionsAreNotCountedAsAChannelsPosts`.
