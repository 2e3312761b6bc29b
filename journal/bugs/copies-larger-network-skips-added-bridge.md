# A network of over three bridges does not wait for one that was added since its snapshots

**State:** fixed if the added bridge reaches a seat within 2 s, as on three bridges

**Found** by a model-run tester, who rolled all four hosts back to before a fifth was added. The fifth was heard after about a second, and stopped the shard. By then a post had used a number again.

**Cause.** [The wait for added bridges](seats-rollback-skips-bridge-added-since.md) applied only if the map had no outsider. One that had gone back too answered at once, and ended the poll.

**Fix.** Every cold start of a shard that has a log waits the 2 s. No rule can wait only after a rollback: until the added bridge dials, the hosts hold and hear the same as after a power cut.

**Tests.** `TestAColdStartWaitsForAddedBridgesAlthoughAllThatItKnowsHaveAnswered`.
`TestAColdStartNeedsHalfOfTheOutsidersAndSaysWhichAreMissing` wanted a leader within 1.5 s, and now wants one within 1.5 s of that wait's end.

**Cost.** A shard comes back up to 2 s later whenever two of its seats start together. A force and a network's first start do not wait.
