# On a very slow uplink, a large post was uploaded again and again

**State:** fixed

**Found** by a model-run tester. At 32 kbit/s, the TypeScript client's post of 128 KiB was unsettled after 140 s, and so was a line behind it. A Go peer's repeats were not saved either.

**Cause.** An attempt's expiry is fixed before its upload, so each copy had expired when its last byte arrived.

**Fix and cost.** [The bridge keeps the payload](../kept-payloads.md), and the repeat leaves it out.

**Tests.** `TestAPictureThatOutlastsItsAttemptsIsSavedAfterOneCrossing` and "pictures … that outlast their attempts … cross once" in `wide.test.ts` failed first. `TestARepeatLeavesOutOnlyAPayloadThatTheOtherEndHasKept` covers the link.
