# After a revocation in another channel, a dropped issuer cost a client its stored posts

**State:** fixed

**Found** by a model-run tester. The backend was down, the user was revoked in one channel, and then the grant's issuer was dropped. Of 26 TypeScript posts to another channel, 4 failed as `denied` and left the storage.

**Cause.** A new link is told of only one of a grant's revocations. So in the first half of a grant's life the client took any channel's revocation for the cause of every denial. The Go peer's `banned` ignored the channel too.

**Fix.** A bridge's denial names the revocation in that channel, in the new field `Problem.ban`. Both clients count a revocation only in its own channel. `Appeal.isFinal` decides for every kind of TypeScript request.

**Not taken.** A bridge could send a `Rejected` for every revocation of every grant. It repeats them at each new revocation, so their number would grow with the square.

**Cost.** One added field. The wire's version is the same.

**Tests.** The last story of `internal/peer/renewal/testdata/denials.txt`, which both clients replay.
