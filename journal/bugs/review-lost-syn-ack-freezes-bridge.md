# One caller's lost SYN-ACK later stopped all of a bridge's writes

**State:** fixed

**Found** by a model-run tester, who dropped one packet at each bridge and then raised the load. The bridges stopped pushing and letting callers in, with `/readyz` at 200.

**Cause.** Linux times no round trip with a repeated packet, and reports the least one as 2³²-1 µs until it has timed one. The scheduler took those 72 minutes into its distance, and it looks at no write that is younger than that.

**Fix.** That value now means unknown. And since a caller can also make a real round trip as long as it likes, no link counts as more than a second away.
The scheduler's other uses of the kernel's numbers already had bounds: 250 ms for a peer's lag, and the quiet time for a link's gap.

**What failed.** With that bound alone, a bridge's first caller still set the whole distance to a second, and the model's next crowd waited 3.4 s. Counting the first link for at most 400 ms left 2.1 s. One that is farther now only moves the mean, as any later link does.

**Cost.** If all of a bridge's peers were over a second away, its window would be sized for a second.

**Tests.** `TestOneLinksRoundTripHoldsUpNoOther`, which failed first, and `TestARoundTripThatWasNeverTimedIsUnknown`.
