# A revoked user was never denied if the callback's grant had also been added

**State:** fixed

**Found** by a model-run tester. Each post took 12 s and was refused, as if no bridge were in reach. A second tester found it too.

**Cause.** The peer had two records of the token, and marked only one void.

**Fix.** A token has one record, however it came.

**Cost.** None.

**Tests.** `TestARevokedGrantThatWasAlsoAddedIsDenied`.
