# A network of over three bridges does not wait for one that was added since its snapshots

**State:** open

**Found** by a model-run tester, who rolled all four hosts back to before a fifth was added. The fifth was heard after about a second, and stopped the shard. By then a post had used a number again.

**Cause.** [The wait for added bridges](seats-rollback-skips-bridge-added-since.md) applies only if the map has no outsider. One that has gone back too answers at once, and ends the poll.

**Fix.** Tried, and not kept yet: without its first condition, `awaitsUnknown` makes every cold start wait the 2 s, and the tester's script holds. But `TestAColdStartNeedsHalfOfTheOutsidersAndSaysWhichAreMissing` wants a leader within 1.5 s, and every network would pay for a case in which all of its hosts go back.

**Test.** `TestAColdStartWaitsForAddedBridgesAlthoughAllThatItKnowsHaveAnswered` is expected to fail.

**Cost.** That fix would bring a shard back up to 2 s later whenever two of its seats start together.
