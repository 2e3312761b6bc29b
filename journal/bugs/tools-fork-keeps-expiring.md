# During a fork, one bridge deleted everyone's messages under a retention that had been turned off

**State:** fixed

A model-run tester of the operator's tools had one bridge miss `--retention 0`, and forked the map there with `add`. When that bridge led again, all three seats deleted by its cutoff: 0 of 10 messages were left.

Seats compare only keys and epochs, so a group runs across a fork, and the leader went by its own map alone. A follower cannot refuse a cutoff that is in the log, so the leader must not log it.
Each envelope tells the sender's retention, and the leader goes by the longest among the seats in touch. A bridge that has been shown a rival map also goes by the longer retention of the two, which covers a shard whose seats are all on the stale side.

The cost: expiry waits while any seat or rival keeps more, and `network check` fails for such a rival. A leader of 0.3.0 does neither. Bridges that are all stale, and cut off from every node that knows better, cannot know.

Tests: `TestNoSeatDeletesByARetentionThatItsMapDoesNotHave`, `TestAMapHeedsWhatItsRivalsHaveGivenUp`.

**Since then.** `TestAMapHeedsWhatItsRivalsHaveGivenUp` went in 8b6b76a7, when the map became [facts that merge](../map-facts.md).
