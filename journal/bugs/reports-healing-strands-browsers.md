# Healing left a shard one bridge that browsers could reach

**State:** fixed

**Found** by a model-run tester. Two bridges without a `web` URL were added, and got seats of one shard. Draining its third bridge cut half of the browsers off.

**Cause.** Placement did not know of URLs.

**Fix.** Evening out leaves each shard two seats with a URL, and a vacant seat prefers a bridge that keeps it so. A shard that has only one gets a second, which repairs the networks that have already been evened out. The commands warn of such a shard. A TypeScript client leaves it for another shard when its one bridge stays silent and some other bridge answers.
Never moving a seat to a bridge without a URL was considered, but the added bridges would then have stayed idle. Parting zones still comes first, since that guards saved messages.

**Test.** `TestEveningOutLeavesEachShardTwoSeatsForBrowsers`, `TestAShardWithOneSeatForBrowsersGetsASecond` and `TestAVacantSeatGoesWhereBrowsersNeedIt`, all seen failing, and one in `dialler.test.ts`. In the tester's script all 30 clients get the post.

**Cost.** A network with both kinds of bridge is less even, after `network rebalance` too. So `TestSeatsMoveToAddedBridgesUnderLoad` now has no bridge with a URL.
