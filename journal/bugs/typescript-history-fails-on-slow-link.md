# On a slow link, `history` failed with "no answer" while the answer was arriving

**State:** fixed

A model-run tester of the TypeScript client found it at 128 kbit/s.

**Cause.** Only a whole page counted as progress, and one has up to 256 KiB. A read's own limit of 45 s had the same fault on a slower link.

**Fix.** A large frame that is crossing the request's link counts too, since the answer is that frame or is queued behind it. It does not count for a request whose channels have all been answered with a problem.

**Test.** "history waits for a page that is arriving" in `stalls.test.ts`.
