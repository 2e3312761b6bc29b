# Go, HTTP and mobile clients stayed denied after the backend had widened their rights

**State:** fixed

**Found** by a model-run tester. It showed three ways: a lifted mute, a readmitted user, and a phone whose user had joined a channel. Each lasted until the routine renewal.

**Cause.** The peer asked its backend only if a grant had been turned down, or an added one had ended.

**Fix.** It asks before any denial is final.

**Cost.** See [the design](../denials.md).

**Test.** `TestEveryCallMeetsTheCasesOfDenials`, the cases `a-channel-that-was-just-joined`, `a-kick-that-was-lifted` and `a-readmitted-user`.
