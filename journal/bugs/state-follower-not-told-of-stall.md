# A follower of state is not told that its shard has stalled

**State:** open

**Found** by reading. A subscription and a watch get `stalled`. A follower gets nothing, in Go, in TypeScript and over HTTP, so a stall looks like a channel without changes.

**Cause.** A follower asks again until it gets a page, and has no event for the wait. It misses nothing: no write is saved in a stall, and it gets the later ones.

**Why it is open.** It needs a new event, and this release adds no API. Ending the follower with an error would break each program that relies on it to outlast faults.

**What is safe.** Take `stalled` from a subscription or a watch of the same channel.

**Test.** `TestKnownAFollowerOfStateIsToldThatItsShardHasStalled` is expected to fail. It also checks that the follower goes on after the stall.
