# After a rollback, a TypeScript `history` call after one ID reset only the channels of that ID's home

**State:** partly fixed

It is the TypeScript side of [K6](K6.md), found by reading when that was fixed in Go.

**Cause.** A home takes another's ID for a mere time.

**Fix.** Once the ID's own home shows a rollback, the call's other homes are asked about it as one of their own. Subscriptions begin from cursors, and needed nothing.

**Cost.** One more round trip after a rollback. The cases that K6 leaves open are open here too.

**Test.** "once a rollback has lost the ID that a history call is after" in `losses.test.ts`.

**Also open.** A cursor that a build from before 0.1.0 stored with neither time nor hash has only its number, which a rollback gives again. Only a `reset` of every such cursor would be safe, and that would
replay whole channels on sound networks. It gets its time at its first use. "a stored cursor with no time and no hash" in `losses.test.ts` is expected to fail.
