# Tests failed now and then because of their set-up

**State:** fixed

**Found** by model-run testers, in CI and with the README's test command. No assertion has been weakened, and the product has not changed.

| test | cause | fix |
| --- | --- | --- |
| `TestAnUnseatedBridgeThatComesBackHasItsDeletionsSavedAgain` | Every 250 ms, a shard gives its deletions to bridges outside it. If that fell before the test stopped the seats, the force rightly began with the deletion. With a pause of 750 ms there, the test failed at its first try. | The outside bridges are down meanwhile, so only the unseated ones can bring the deletion. |
| The upgrades in `test/e2e/level_test.go` | Each test compiled the next release, at the same time as the others, within the 90 s that a command gets. With a cold cache on two cores, that is most of the program. | The builds take turns, and the compiler has no deadline of its own. |

These came from the unreleased work that followed 0.8.0. Their failures were not reproduced again.

- `TestThreeMachinesPlayOneTrace` left 12 s before a fixed start, however slow the machine was. It now adds three times what a set-up has just taken.
- The search of a store's files could miss text that a compaction was moving. It now counts only if no file came or went.
- The tests of groups could remove a folder while its node still ran.
- A test of cancelled posts in `phone.test.ts` began before its client had a bridge.
