# A second reading of the changed tests

A model-run reader, who wrote none of the changes, read every change to an existing test from e93b67d5 to 41626189.
A star marks a change that its author had not listed.

| test | what changed | verdict |
| --- | --- | --- |
| store `textsInAsides` * | It searched `damaged-1` only, and not every such folder. | Weaker. It searches all again. |
| e2e `TestAPhoneGoesOnFromItsStoredCursor…` | A start from now brings the last 15 s, so two checks moved to virtual time. | Rightly outdated, but the default start after `Forget` had lost its check. `TestAForgottenChannelStartsFromNowByDefault` has it, and fails if `Forget` does nothing. |
| e2e bursts through `SaveAll` (crowd, erasure, 2,000 channels) * | A refused post is sent again. | The old tests were wrong on a busy machine, but the new ones put up with any refusal. `TestNoPostOfABurstIsRefusedByAnIdleNetwork` allows none, on virtual time. It kills no bridge, as the last of the three does. |
| gateway `TestAUsersLimitsDoNotMultiply…` * | The devices now ping. | The same bounds, and real devices do ping. The old workload now fails with 0 places held: gateways shed more of a user's silent links than the surplus. No test has that workload now. |
| store `TestAStrandedClearingWaitsForItsMessage` * | Replaced, since a clearing no longer waits. | As strict. It checks what the wait was for: the cleared value does not return under either ID. |
| store `TestAFollowerBetweenTwoPages…`, `state-pages.test.ts` | They run at feature level 3. | As strict there. Below it cursors do not span, so that reset comes only once the upgrade has ended. New tests check the cursors of both levels. |
| `tabs.test.ts`, a frozen host * | The new host stays offline until `connect`. | Right, since `disconnect` belongs to the device. One more assertion. |
| `faults.test.ts`, a marker that a force has lost | An earlier watch is closed, and the bridges catch up before the sleeper returns. | The same exact events. The old test was wrong, since a head from among the new posts may come first. A return to a bridge that has watched through the force is no longer tried here. |
| `denial-transcripts.test.ts` | Each story runs four ways. | Stricter. |
| e2e, a dead bridge behind a proxy | It fails where it skipped. | Stricter. |
| group, a restore of values | It waits for 4 tombstones, not 3. | As strict. The fourth is the new clearing. |
| store `TestWhatIsStoredIsStillItsFormat` | One more field, and a new fixture. | Right. Format 12 is unreleased, and the older fixtures are untouched. |
| store `TestAMigrationThatIsCutShort…`, group `startOnDisk` * | Races in their set-up are closed. | As strict. |
| Four tests that now run alone (128 shards, two bursts, a long search) * | No `t.Parallel`. | The same limits and work, with less accidental load. |
| `.ci/run` * | Groups, lanes, networks of their own and no cached results. | Every package is still run, plain and with the race detector, under the same limits. |
| The rest | New signatures, stubs, `t.Parallel` or added cases. | As strict. |

No seed or time limit changed. The only new skips and `test.fails` are new tests of open bugs.

Another model that had not written them read two later changes. `TestAPostThatMayHaveExpiredIsNotPublishedAgain` no longer sets a file's time, and a
stub in `waiting.test.ts` has gained a method. Both check what they did.

A further model-run reader found the old count of `TestAPeerThatReturnsSoonIsServedFromMemoryInOneRoundTrip` wrong, and the new one as strict about its
claim, though it would not count a second dial of the primary. The new one passed 216 runs.
