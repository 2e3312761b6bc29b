# A backend that caches grants kept a TypeScript client out for up to 18 s

**State:** fixed

**Found** by a model-run tester, from a lead.

**Cause.** Each answer with the same grant lengthened the pause before the next call, and the grant's end did not cut that short.

**Fix.** The pause begins anew at the grant's end, once. That costs a few more calls if the backend is down then.

**Test.** `cached-grant.test.ts`, which failed first.
