# The retry of an unsaved write overwrote a later one

**State:** fixed

**Found** by a model-run tester. A write ended unsaved while its shard had no quorum, a second write to the entry was saved, and the first one's retry then replaced it.

**Cause.** The home knows a retry only by a send key that it has saved.

**Fix.** A Go or HTTP peer remembers its unsaved writes to each entry, in the order of their first calls. A retry waits for any later write that is under way. If one of those has been saved, the retry succeeds without writing, as if it had been saved just before.

TypeScript was at first thought safe, since its outbox keeps a write in its place until it is saved, denied or cancelled. But an app can repeat a write after that, and a test then showed it winning over a later one. The client now remembers its failed writes in the same way. While a repeat waits for a later write, it is in `client.outbox` and can be cancelled, but it is not stored: after a restart it would look like the newest write.

**Limit.** To another peer, or to one that has restarted, an unsaved write's retry looks exactly like a new write, and so it does to the home. Only the writers' clocks could order the two. A device with a slow clock would then lose new writes without a word, which is worse.

**Since then,** [the home decides](../order-of-writes.md), and a client with a storage or a folder keeps the order through a restart. The limit above still holds between devices.

**Tests.** `TestARetryOfAnUnsavedWriteDoesNotOverwriteALaterOne`, and "the repeat of a cancelled write overwrites no later one" in `state.test.ts`.
