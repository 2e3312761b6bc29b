# A second revocation cost a TypeScript client a stored post while its backend was granting

**State:** fixed

**Found** by a model-run tester. The user was revoked in one channel while the backend was down, queued a post for another channel offline, and was revoked there too. On its return the post was denied, while a call that brought a good grant was under way.

**Cause.** `Grants.ban` kept the count of calls from the first revocation, so a call that had failed before the news of the second was taken for the backend's no.

**Fix.** The news of each revocation moves that count on.

**Cost.** Such a denial takes one more call.

**Tests.** "a call that failed before the news of a second revocation is no answer to it" in `sdk/js/test/held-grants.test.ts`.
