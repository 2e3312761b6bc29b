# A fifth tab with the same sidebar of 850 channels lost its whole sidebar

**State:** fixed

**Found** by a model-run tester, in Chromium. The error counted 4,250 channels.

**Cause.** Each watch had a listening of its own for each channel's count.

**Fix.** They share one.

**Cost.** None is known, and nothing was measured.

**Test.** "a channel that many tabs count takes one of the device's places", in `tab-turns.test.ts`.
