# A seat that met damage during its upgrade counted deletions as posts

**State:** fixed

**Found** by a model-run tester who read the code, and then reproduced. A channel had two posts and a deletion. After the move to format 7, one seat told watchers of three posts, and the others of two. That lasted for ever, so an unread count changed whenever a bridge moved its feed.

**Cause.** The migration counts the records that are not posts, and passes over damaged tables. The set of deletions stood in for those, but it can be damaged too, and a format before 6 builds it from the same records. Nothing ever compared or redid a count.

**Fix.** Seats now compare their tallies with their heads, and take the higher one, since damage can only hide a record. A vote would have let two damaged seats overrule the sound one.
A seat whose migration has met a damaged table of records is in doubt, so it answers nothing before that comparison. A count that 0.8.0 got wrong is mended at the first comparison with a sound seat of this release.
The set of deletions no longer stands in. It also holds deletions that a force has lost, so it could have made a tally too high.

**Cost.** Such a seat needs both others before it serves again.

**Limit.** If damage hid the same deletion from all three seats, or from a survivor, all of them count it as a post. They agree, so the difference between two counts is still right.

**Tests.** `TestSeatsCountAlikeThoughTheUpgradeMetDamage`, which failed first, and `TestACountThatAnEarlierUpgradeGotWrongIsMended`.

**Since then.** Those tests went in 518c9a57, with [the unreleased work](../unreleased-work.md). Commit f05bfba8 has that tree.
The product has [the released fix of the same bug](disks-N15-upgrade-counts-differ.md), with `TestSeatsComeToTheCountThatNoDamageHasShortened`.
