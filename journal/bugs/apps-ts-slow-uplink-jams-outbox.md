# On a slow uplink, pictures to many shards jam a TypeScript client's outbox

**State:** fixed

**Found** by a model-run tester of applications, on the real programs. At 400 kbit/s, 5 of 16 pictures were saved, and then nothing for 147 s.

**Cause.** Every home could hand the socket one post of any size. The later ones expired there, and each was repeated at the back of the same queue.

**Fix and cost.** Homes take turns at what the link has lately carried: see [the same mistake in Go](delivery-wide-send-kills-own-link.md), whose entry covers both.

**Test.** `sdk/js/test/wide.test.ts`. In the find all 16 are saved in 44 s, as in its control, and so are the texts.
