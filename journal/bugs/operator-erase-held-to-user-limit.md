# `erase` was held to one user's limit of posts, and to a flooded channel's bytes

**State:** fixed

**Found** by a model-run tester of the operator's tools: with `--user-message-rate 2`, 940 of 1,000 messages were left after 60 s. The channel's bytes were found by reading, and then shown by the test.

**Cause.** [The first fix](operator-erase-crawls-in-limited-channel.md) freed a moderator's deletions from only one of the four limits that an operator tightens against a flood.

**Fix.** They count towards none of those. Each moderator has a budget for deletions: a user's for posts, but at least its default. The channel's audience still bounds them.

**Test.** `TestATightLimitOnUsersPostsHoldsUpNeitherAModeratorsDeletionsNorThenItsPosts` and `TestAModeratorsDeletionsPassAFloodThatHasSpentAChannelsBytes`, which failed first.
