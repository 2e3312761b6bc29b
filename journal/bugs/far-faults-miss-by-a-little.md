# Over 300 ms round trips, one fault can make a delivery a little late

**State:** open

**Found** by [the audit's `far`](../the-last-audit.md), in both of two runs with seed 11073. In the first, four watched heads were up to 0.42 s late. In the second, on quiet cores, twelve deliveries were late, the slowest by 16 ms, and so were eight heads.

**Cause.** In the first run, a shard's election after a cut took two terms and 2.2 s, and the heads came about a second after the acknowledgments. The second was not traced. [Earlier seeds](../audit-seeds.md) showed the same kind.

**Test.** `go run ./test/audit run far --seed 11073`. CI does not run it, and no test is expected to fail.
