# A second reading of tests that their authors changed

A model that wrote none of these changes read them, between release 0.10.0 and this one. The question for each was whether it lets a wrong answer pass that the old form would have caught.

| change | verdict | why |
| --- | --- | --- |
| The audit's checker allows a query to be reset to the start | Sound | A bare ID proves nothing about what its reader shares ([the design](unheard-histories.md#footprints)). The checker still refuses any reset after an ID that has survived, one that stops short of the fork, and one that ends between the start and the fork. |
| It allows a connection that has lost 8 or more to go back twice as far | Sound, but it had no test | Five tales now hold it on both sides of each bound. |
| It allows the start to a connection whose last surviving message is older than the connection | Looser than the product, and left so | Such a reader has footprints if it fetched that message while catching up. The checker does not keep which connection delivered a message. It would miss a needless replay there, and no wrong message. `TestAConnectedReaderGoesBackLittleFurtherThanAForceHasLost` holds a live reader to its bound. |
| The page's lost read marker gives 5 unread posts in both cases, where one gave 3 | Sound | The 3 came from the marker's time, which is the inference that gave a wrong answer. The test still demands an exact count. |
| The watch tests expect a reset to 0 for a stored marker | Sound | The same reason. The exact count between lost and new deletions moved to a connected watcher, with the same numbers. |
| `gateways-away` no longer says that no news can reach its clients | Sound, but it checks little | The old claim was false, since clients fall back on the bridges. The window now excuses all their waits, so the scenario does not show that they do fall back. Only the transcript `gateways-all-dead.txt` does. |
| The export's end counts `"keys":2` | Sound | The old line is still demanded of `--keys=false`. |
| A move's comparison ignores the `id` of every line without a `seq`, and not only of state | Sound | The lines that this adds are the new ones for send keys. Every message's ID is still compared. |
| A test of moves sets a retention of 1 minute for 24 hours | Sound | Its messages are years old under both. |
| The markers' benchmark no longer indexes before a read | Sound | It is no test, and the read does that itself now. |
| `TestAForceBackToWhatARollbackLost…` repeats a force that has stopped the shard | Too wide, and narrowed | Its reason is two seats that still run. It also excused the case in which all three are restored, which must now pass at the first try. The assertion on the reset had become stricter. |
| `gateways.test.ts` allows a fallback on the bridges | Too wide, and narrowed | [Its entry](clients-through-gateways.md#a-whole-group-gone-behind-a-blind-balancer) has the reasons. |

Another model read these later changes, none of which it wrote.

| change | verdict | why |
| --- | --- | --- |
| The two narrowings above, and the TLS records' tests with more suites | Stricter | Each adds a demand and drops none. |
| The tests of open bugs search 24 seeds for a late run, and not 6 | Sound | Each seed still fails on any wrong answer. The search only keeps an open bug from being called fixed, and it shows in 8 of 30 seeds with the change or without. |
