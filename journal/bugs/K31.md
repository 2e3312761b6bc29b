# Phones are late in the audit's `phones`, `phones-flooded` and `throttled`

**State:** open, with no test of its own

The audit showed it: up to 1 s late alone, and 14 s on shared cores ([seeds 601 and 602](../audit-seeds.md#seeds-601-and-602), [surges](../surges.md#the-audit-on-new-seeds)).
It has not been traced. Only the phones lagged, and one caught up at about 1,000 messages a second, so the guess is their processor time. If so it is [K26](K26.md) and [K28](K28.md), whose tests show that kind in Go.

The TypeScript model runs on virtual time, in which work is free, so it cannot show this. The scenarios want six cores to themselves and fail only on some runs. I had four, and did not run them.
To look for it: `go run ./test/audit run phones phones-flooded throttled --seed 602`.
