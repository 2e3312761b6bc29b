# Tests that raced a background write, a new leader or a busy machine

**State:** partly fixed

**Found** by [a soak](../steady-ci.md) of `test/e2e`, `test/client` and the TypeScript tests, on eight cores that had two to eight times as much work as they could do.
The product was right in each case, and has not changed.

| test | cause | fix |
| --- | --- | --- |
| `TestThreeHostsThatGoBackWholeStallUntilTheyAreForced` | It read a mark, and later wanted that very entry in a message. The lead goes to the first seat 5 s after a restart, which logs one more. With a pause of 6 s there, the mark moved in 3 runs of 3. | It reads the mark that the stopped bridge has on its disk, which may not be lower. `TestEveryBridgeKeepsEveryShardsMarkAndWritesNoneWhenIdle` had the same race, and now asks between two equal marks. |
| `TestANeighboursWelcomeDoesNotMakeAPeerWriteItsFolder` | It removed the peer's file as soon as that had a pass. A token, or a write that was under way, could rightly bring it back. I did not trace which. | It runs on virtual time, and removes the file after a minute. It fails if a neighbour's pass is stored. |
| `TestAReadInProgressGetsNoPayloadThatItsBridgeHasDeleted` | Its set-up made 300 posts on real time, and wanted none refused. | `postMany` follows a refusal's hint, here and in five more tests. On virtual time a refusal still fails a test. |
| "a sender that is killed in mid-send", in `faults.test.ts` | It passed its 60 s. Each of six lives compiled the client anew, with 2.5 s of a processor. | The sender is bundled once, and then loads in 0.8 s. |
| The two tests of `witness.test.ts` with over a thousand synced writes | One passed its 60 s, also with its profile in memory. No time is promised for those writes. | They are a set-up that must move on by 100 writes in every 30 s. The checks keep their 60 s. |
| "a client subscribes to 2,000 channels" and "a new client resumes from the stored cursor", in `client.test.ts` | Each passed its 60 s once, where CI takes 8 or 9. The first is bound by its one thread: on a crowded core it made no more attempts and used no more processor time. | None. They would fail again on a machine seven times slower than CI's. |

**Cost.** None.

## The runs

| soaked | runs | failed |
| --- | --- | --- |
| `test/e2e`, whole | 5 plain, and 1 with `-race -short` | 1 test, in the run with `-race` |
| Its 36 newest tests | 8 more each | none |
| Its 31 tests of rollbacks, cold starts, doors, gateways and phones | 2 more each, after the fix | none |
| `test/client`, test by test | 7,849 of 302 tests: the median test 11 times, the dearest twice | 3 runs, of 2 tests |
| The same with `-race` | 24 tests, once each | none |
| Its 5 tests that were added or changed last, or lie beside those | 170 each, and 1 with `-race` | none |
| TypeScript, whole | 1 | none |
| Its files with real bridges or a browser | 4 more, the last without `client.test.ts` | 3 tests, once each |
| `tabs.test.ts` and `witness.test.ts` | 2 more | 1 test |
| `test/known/run` | only in CI, once | none |

Three of the plain e2e runs, and most of the later runs of both languages, had random pauses of up to 1.2 s before the rig's kills, starts and commands.
Most runs came before that day's changes to dialling. **These counts would miss most races of 2% in `test/e2e` and in the dearer client tests.**

The longest single waits in `test/e2e` were 37 s of their 90 (a command on 128 shards) and 31 s (a prefix's retention, the same in each run).
The slowest read through one bridge's fault took 1.8 s of its 2.5, and the bridge with a budget of 256 MiB took at most 209.

A whole CI run with the new lanes passed, in 34 minutes. Its lanes ended after 1,564, 1,581 and 1,821 s, the last being the client's tests under the race detector.

No test is expected to fail for this entry.
