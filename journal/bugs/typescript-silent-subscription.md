# A subscription that had caught up never got `stalled`

**State:** fixed

A model-run tester of the TypeScript client found it, by revoking a right while the backend was down. A shard without a quorum did the same.

**Cause.** `stalled` came only from the answer to a read, and a channel that has caught up makes none.

**Fix.** A refused join, or beats that call the home stale for longer than an election takes, have the channel read until it gets an answer. `stalled` and `resumed` still have that one source.

**Cost.** While a home is stalled, each client that follows it asks about once a second, as one that is catching up does. A client with no link says so by its status alone.

**Test.** "a subscription that has caught up is told" in `stalls.test.ts`.
