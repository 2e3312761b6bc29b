# Repeated writes to state were acknowledged and dropped, or overwrote newer ones

**State:** fixed

**Found** by model-run testers, in eight scripts.

| how it showed | cause |
| --- | --- |
| A batch was repeated in order. Its second write got 204, and was never saved. | The client forgot a saved write, took its repeat for the newest, and that one's acknowledgment for a later write. |
| A refused write's repeat overwrote a later one whose answer was lost, in Go and over HTTP. | An unknown write counted as unsaved. |
| The same in TypeScript, after `maybe-saved`. | The same. |
| The repeat of a write that had failed at the limit of entries overwrote a later one. | The client forgot an invalid write. |
| A backend's repeat overwrote its later write, if only one of them named its own user in `as`. | The entry was filed under the option as it was given. |
| In an outage, a repeat had no outcome for 23 s. | It waited for later writes before its own 12 s began. |
| A TypeScript repeat resolved, and a restart lost it. | It waited for a later write in memory only. |
| A TypeScript write that was repeated under its own `key` overwrote a newer value. | `key` was the encoded key, which was hashed again. |

**Fix.** A write keeps the number of its first try, and [the home says whether a later one is saved](../order-of-writes.md). That entry has the costs. A TypeScript write's `key` is now the one that the app gave, and an encoded one is recognised.

**Tests.** `TestEverySequenceOfWritesEndsWithTheLatestThatIsSaved` (Go and HTTP), `TestEveryInterleavingOfWritesAndRepeatsKeepsTheLatest`, `TestARepeatWaitsForALaterWriteWithinItsOwnTime`, `TestNamingItsOwnUserDoesNotChangeAWritesPlace` and `write-order.test.ts`.
