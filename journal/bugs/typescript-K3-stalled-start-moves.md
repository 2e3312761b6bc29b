# A TypeScript subscription from "now" that was told `stalled` missed what was saved before its next read

**State:** fixed

It is the TypeScript side of [K3](K3.md), found by reading when that was fixed in Go.

**Cause.** The client asked for "now" again at each try. `ready` had not resolved, but `stalled` says that nothing is missed.

**Fix.** Before the handler gets `stalled`, the start is tied to the home's committed time, or to Go's guess where no bridge knows that. It is stored, under the optional key `anchor/`, until the channel has a cursor.

**Cost.** After a guess, as when access awaits the backend, the subscription also gets the 15 s before it first asked.

**Tests.** "a start from now that is stalled stays where it was" in `stalls.test.ts`, and `readers.test.ts`.
