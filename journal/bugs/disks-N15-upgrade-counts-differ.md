# Damage on one bridge at the upgrade gave it wrong counts of posts for good

**State:** fixed

**Found** by a model-run tester, who flipped bits in a bridge's tables before its upgrade from 0.7.0. It gave 70 posts where the others gave 50.

**Cause.** The migration counts the records that are not posts, and passes over damaged tables. The set of deletions stood in for those, but it can be damaged too, and its members expire sooner. Nothing compared a count afterwards.

**Fix.** Seats compare their tallies with their heads, and take the higher, since damage can only hide a record. That also mends the counts that 0.8.0 got wrong. A seat that has counted beside damage is in doubt until it has compared. The set no longer stands in with deletions that a force has lost, which could have made a tally too high.
Counting again after the mending was not enough, since the records may have expired by then.

**Cost.** Such a seat needs both others before it serves again. A seat of an earlier release tells no tallies, so the count is mended only once a sound seat has been upgraded.

**Tests.** `TestSeatsComeToTheCountThatNoDamageHasShortened` and `TestASeatThatCountedBesideDamageIsInDoubt`.
