# A slow picture held up the first text of its user's next device for 7 to 12 s

**State:** fixed

**Found** by a model-run tester of [the lone picture's fix](clients-lone-picture-expires-on-slow-uplink.md), which had caused it in Go.

**Cause.** A home that turns an attempt away, because a newer run of its user has posted, holds still newer runs back until the repeat is due. That wait was bounded only by the attempt's life, which had grown to 12 s.

**Fix.** It is 4 s at most.

**Cost.** An upload that takes longer can be overtaken again, while its user starts run after run in the same channel.

**Test.** `TestASlowUploadHoldsUpNoLaterRunForLong`, which fails with the old bound. The find holds.
