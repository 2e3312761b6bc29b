# With 128 shards on three bridges, an overload ends many sends unknown

**State:** partly fixed

**Found** by a model-run tester. 900 users each sent ten posts a second, a third of them pictures, to three bridges with one core each. A quarter of the sends ended unknown, and none did with one shard.

**Cause.** Every bound was for one shard, at both ends. Each of a bridge's logs took a whole burst, and each queue 16 MiB. And a sender's pace held back only what followed its first flight to a home, while with 128 homes nearly every send is a first flight.
The bridges were then so starved that they took each other for dead, which put all that was on their links in doubt.

**Tried.** A bridge's seats shared one burst of 4 MiB, one least budget and one bound on their queues. A Go sender that found two homes in a row crowded had one first flight at a time, and refused what had waited a second.
While four homes in a row were silent, it tried one more each second. Only the shared bounds remain, with a burst of 16 MiB, and they alone do not help this case.

These are runs of the tester's script on three cores, which the bridges shared with the senders. It asks for four.

| design | saved | refused | unknown | the light user's 40: saved; unknown |
| --- | --- | --- | --- | --- |
| Before, with one shard | 135,603 | 61,486 | 0 | 40; 0 |
| Before, in two runs | 4,300; 10,976 | 111,735; 114,930 | 65,773; 56,664 | 1; 33 and 10; 21 |
| Shared bounds, and a sender that stops at four silent homes | 9,517 | 150,552 | 30,554 | 1; 17 |
| Shared bounds, and a sender that goes only by answers | 17,249 | 155,471 | 21,697 | 2; 5 |
| Shared bounds, answers, and one more home a second in silence (chosen), in two runs | 15,706; 17,429 | 165,378; 174,308 | 15,345; 7,675 | 3; 10 and 2; 5 |
| Shared bounds with a burst of 16 MiB, and no rule in the sender (kept) | 8,505 | 105,806 | 71,749 | 1; 21 |

**What failed.** The first guess was that the logs were the queue. A send waited only about a second at its leader, and far longer on the way there. A full stop at four silent homes let stalled shards shut out sound ones. Answers alone come too late for the first seconds.

**Why the rule was taken out.** Another model-run tester found that it did harm in commoner cases, both with 32 shards.
With bridges 280 ms apart, a short burst of other users left a light sender refusing 630 and 576 of its 1,020 posts, until the end of each run. A far leader's answers always seemed late, which kept the rule in force. Without the rule, none was refused.
And at 1,500 posts of 2 KB a second, two stalls of all disks for 2 s got 4,210 of 10,500 refused. With 16 MiB and no rule, none was.

**Cost.** A burst of over 16 MiB to one bridge's shards meets windows sooner.

**Test.** `TestFarHomesThatWereCrowdedForAMomentGetNothingRefused` and `TestSilentHomesHoldUpNoOther` in `internal/peer/outbox`, and `TestASeatTakesOnlyItsShareOfABridgeThatOthersHaveFilled` and `TestAShortStallOfTheDisksAtTargetLoadRefusesNothing` in `internal/home/admit`.

**Second fix.** [A gate at the first bridge](../send-gate.md) refuses a crowd's flood over all shards together. In a like run of the lab, 287 sends ended unknown, where 4,763 and 6,545 had. The slowest still took 14.6 s, and a second seed on a busier machine ended 2,826 unknown.
Its tests are `TestACrowdsFloodIsRefusedAtTheGateAndALightLinkIsNot`, `TestTheGateRefusesNothingWithoutACrowdsFlood` and `TestAHedgeThatWaitsForAFullLogIsRefusedLikeTheAttemptThatItRepeats`.

**What is left.** The first flights of a whole crowd still starve a bridge, as in [K26](K26.md). The readers of its links to other bridges then wait for the hub's lock, and those links are ended as silent. Whether the light user is now served was not measured.
The log's reserve for light users, and the accounts of users' use, are still each shard's own.
Tests, expected to fail: `TestKnownSendsThatAreSpreadOverCrowdedHomesAreRefusedAndNotUnknown` and `TestKnownABurstOverManyCrowdedHomesIsRefusedAndNotUnknown`.
