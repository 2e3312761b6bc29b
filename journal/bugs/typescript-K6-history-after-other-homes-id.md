# After a rollback, a TypeScript `history` call after one ID reset only the channels of that ID's home

**State:** partly fixed

It is the TypeScript side of [K6](K6.md), found by reading when that was fixed in Go.

**Cause.** A home takes another's ID for a mere time.

**Fix.** Once the ID's own home shows a rollback, the call's other homes are asked about it as one of their own. Subscriptions begin from cursors, and needed nothing.

**Cost.** One more round trip after a rollback. The cases that K6 leaves open are open here too.

**Test.** "once a rollback has lost the ID that a history call is after" in `losses.test.ts`.

**A cursor with only a number.** A build from before 0.1.0 could store one with neither time nor hash, and a rollback gives its number again. It used to get its time at its first use, which skipped messages
if a rollback had come first. It now gets one `reset` to the channel's start, since nothing can prove it. That replays the channel once, also on a sound network. No release stores such a cursor.
Tests: "a stored cursor with no time and no hash" in `losses.test.ts`, which had been expected to fail, and `old-cursor.test.ts`.
That file, and one case of "a storage from before cursors had times" in `store-faults.test.ts`, had demanded the old behaviour. They now demand the one `reset`, and the messages after it.
