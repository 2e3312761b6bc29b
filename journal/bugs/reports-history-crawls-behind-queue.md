# Once round trips passed 1.5 s, history came at under 40 kbit/s

**State:** fixed

**Found** by a model-run tester, on a link of 10 Mbit/s whose uplink had a standing queue of 1.8 s. In both clients, 500 KB had not come after 100 s.

**Cause.** A [slice's](../sliced-pages.md) size was its bytes over its receipt's whole wait, and that includes the round trip.

**Fix.** The gap between two receipts has no round trip in it, so a step is also at least what the last two gaps show. A hitch can bunch receipts, so a gap can at most double a step.
Steps that leave far apart show nothing, so after eight late receipts two leave together. On virtual time, a link of 1,250 KB/s carried:

| round trip | before | after |
| --- | --- | --- |
| 1.3 s | 265 KB/s | 719 KB/s |
| 1.8 s | 4.6 KB/s | 547 KB/s |
| 3 s | 2.7 KB/s | 316 KB/s |

In one run of the tester's script, the 500 KB took 12.8 s in TypeScript and 22.4 s in Go, against 17.4 s by HTTP.

Subtracting an estimate of the round trip was thought through and not built. One hitch would raise it, and the queue that follows would keep it raised.

**Cost.** A full link idles for one round trip in about six seconds. Only two steps are on their way, so a long round trip still costs speed. A client's credit can also hold a read to about 200 KB in each round trip.

**Tests.** `TestALongRoundTripDoesNotShrinkSlices` failed first. `TestReceiptsThatAHitchHasBunchedDoNotFloodASlowLink` guards the bound.
