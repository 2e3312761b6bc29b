# After a rollback that nobody noticed, Raft overwrote the last copy of a post

**State:** fixed

**Found** by a model, by reading, while it tried to break the design of [sifting](../sifting.md).

**Cause.** A follower logs a post, and the leader acknowledges it. Both other hosts then go back to before it, and [no bridge can tell](K5.md). To Raft the follower's entry was never committed, so the new history replaces it. A snapshot clears the log too, and a force drops the entries that marks show to be replaced.

**Fix.** Before any of those writes, the seat syncs the posts of the entries that go into its stranded files, as doubtful. It then asks the holders, and drops those that they have. `shardline status` counts the rest, and `network recover --also USER` saves them.
They cannot be due: a deposed leader's failed post leaves the same disks.

**Options.** Asking the holders first would write nothing in the usual case, but they may need this very seat for their quorum.

**Cost.** An ordinary write pays one comparison. A write that replaces posts waits for one more file and its syncs, and for as long as that cannot be written.
A deposed leader's posts stay as doubtful until their retries have been saved, which the bridge notices within a minute. One that its sender gave up stays until it expires or the operator gives it up.

**Tests.** `TestALoggedPostOutlastsTheHistoryThatReplacesItsEntry` failed first, both by entries and by a snapshot. It writes the entry into a stopped seat's log, and rolls no host back. `TestOnlyTheUnappliedPostsThatAWriteTakesAwayCountAsReplaced` covers the force.
