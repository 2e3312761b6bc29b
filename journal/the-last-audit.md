# The last audit of 0.11.0

All 71 scenarios were played at b856d1da with the new seed 11073: `go run ./test/audit run --seed 11073 --parallel 7`.
They had 22 cores, so about three each where they ask for six, and other checks ran beside them. The machine's load was 160 to 200.

**65 held. Six failed, all by lateness alone.** None lost, repeated or misordered a message, or gave a wrong answer.
To tell the product's delays from the machine's, those six were played once more at c39a1ce6, with the same seed and about seven cores each.

| scenario | the whole audit | with more cores | cause |
| --- | --- | --- | --- |
| `slow-disks` | 16 deliveries of one post took 9.9 s, and 19 heads were late | Held, in 0.9 s | [A bug, now fixed](bugs/stuck-leader-shuns-both-heirs.md) |
| `far` | 4 heads, by up to 0.42 s | **Failed again:** 12 deliveries, the slowest after 5.02 s, and 8 heads | [Open](bugs/far-faults-miss-by-a-little.md) |
| `phones-flooded` | One delivery, by 52 ms | Held, in 1.0 s | [K31](bugs/K31.md) |
| `rollbacks-fed` | 8,040 deliveries | Held | [Not traced](bugs/late-after-a-force-on-busy-cores.md) |
| `tails-restored` | 2,447 deliveries | Held | The same |
| `tails-rolled-back` | 12,422 deliveries | Held | The same |
