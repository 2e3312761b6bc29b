# A renewal that bridges had turned down cost a TypeScript client its stored posts

**State:** fixed

**Found** by a model-run tester. The backend gave grants for another network, which named other channels, until the good grant had run out. Posts that were tried at its end failed as `denied`.

**Cause.** `Appeal.isFinal` took the channels of a void grant for the backend's answer.

**Fix.** A grant that a bridge has turned down settles no denial, unless it is revoked.

**Cost.** A request for a channel that the user lacks waits while the backend gives only bad grants, as it does while the backend fails.

**Tests.** "a renewal that bridges turn down denies nothing by leaving a channel out" in `sdk/js/test/held-grants.test.ts`.
