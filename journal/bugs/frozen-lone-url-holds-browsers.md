# When a shard's only bridge with a URL freezes, its browsers take up to 40 s to leave

**State:** fixed

**Found** by a model-run tester, in 7 of 7 runs. After a kill they take under 3 s. `network check` warns of such a shard.

**Cause,** by reading. The dialler tries other shards only once it has no link, and the silent one lasts until it times out.

**Fix.** A TypeScript client, or a Go peer on WebSockets, whose only seat is in doubt, or has left a dial unanswered, visits another bridge as a guest. If that answers while the seat is still silent, the client moves to another shard.

**Cost.** A client of such a shard may also move when its bridge is only crowded, or at the end of its own cut.

**Test.** "a client looks for another shard while its only bridge with a URL is frozen", in `dialler.test.ts`, was expected to fail. `TestAPeerOnWebSocketsLeavesAShardWhoseOnlyURLIsFrozen` fails without the fix. Neither uses real bridges.
