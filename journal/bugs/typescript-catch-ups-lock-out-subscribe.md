# In TypeScript, 15 catch-ups lock every other subscription out

**State:** fixed

**Found** by a model-run developer who looked for [the Go peer's mistake](delivery-downloads-lock-out-reads.md) in the client. On real bridges, a 16th subscription was ready only after 198 of the others' 240 messages.

**Cause.** Channels that are subscribed one by one have a read each, and kept it to their end. A new start, or the repair of a live channel's gap, found no place.

**Fix.** After a second of that, the catch-ups end their reads and go on in one.

**Cost.** The pages that were on their way are sent twice, once for each such pooling.

**Test.** "catch-ups in every place shut no subscription out" in `slow-reads.test.ts`, which failed first.
