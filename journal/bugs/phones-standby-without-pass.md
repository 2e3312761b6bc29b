# A TypeScript client whose first welcome was slow lost its place in a full shard at its first failover

**State:** fixed

The lab's phones showed it in one of their first three runs of `zone-frozen`: 445 deliveries were late, the slowest by 16 s, while the other runs' slowest took 2 s. Nothing was lost.

**Cause.** A newcomer gets its pass for a shard in its primary's welcome. If that takes over 500 ms, as in a crowd, the client dials a second bridge, and that link becomes its standby without having shown a pass.
When the primary fails, however much later, the standby's bridge takes the promotion for a newcomer. The shard looks full just then, since those who have moved are counted twice. So the client is sent away, and
tries the shards again every 5 s. The Go peer already dropped such a standby. The TypeScript client kept it, and the phones copied that faithfully.

The first guesses were a lost timer in the lab's phone, and the Go peer's limit of 15 s on a dial. The late run kept no frames, so that this was its cause is an inference: one of its late peers was a phone,
and three refusals take 15 s. The fault itself was then shown with the real client on real bridges.

**Fix.** When a welcome brings the pass, the client closes a standby that showed none, and dials another once its primary's beat allows. That costs one more handshake, for a newcomer in a crowd only.

**Test.** "a client whose first welcome was slow keeps its place in a full shard when it fails over", in `sdk/js/test/full.test.ts`, failed first with "shard 0 is full".
