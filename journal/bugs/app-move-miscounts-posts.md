# A move counted expired deletions as posts

**State:** fixed

**Found** by a model-run tester. A channel had 6 posts and a deletion, and the first 5 of those had expired. Its head had `posts` 6 before a move, and 7 after it. So each stored read marker showed a post as unread that does not exist, against promise 20.

**Cause.** An export said only at which `seq` a channel begins, and the import took all before that for posts.

**Fix.** `export --state` reads the head of each channel that does not begin at 1, and prints how many deletions it counts beyond the exported ones. The import's step that begins the channel carries that number.

A channel whose messages had all expired was not exported at all, so its count fell to 0, and an old marker hid new posts. The homes now list such channels, and the import gives each a head without a record.

**Cost.** An export reads a head for each such channel, and its file and the import's step carry one more number. The time was not measured.

**Tests.** `TestAMoveFrom2ShardsTo128KeepsTheExportAndTheBans` and `TestAChannelWhoseMessagesHaveAllExpiredKeepsItsCountsThroughMoves`.
