# When a denial is final

**The problem.** Nine finds had one cause: each caller decided for itself whether a denial was final. Go had rules for sends,
reads, watches, listeners and the outbox, and TypeScript guessed from the grant's claims. Two finds dropped stored posts.

**The design.** A bridge's denial carries `lack`. It is `LACK_GRANT` if no grant is in force for the request, and
`LACK_RIGHT` if one is. The second names the grant that was judged, since a denial can cross a new grant on the link.

Each client has one rule: `Peer.judge` in `internal/peer/verdict.go`, and `Appeal` in `sdk/js/src/access/appeal.ts`.

- No denial is final until the backend has been asked since the request was made.
- The verdict is "no right" only if the backend has then given a sound grant without the right, or lets a revocation stand.
- Anything else is "no usable grant". A Go call still ends as `denied` within its time, but the outbox keeps the post.
- The claims are read only where the bridge does not say: it is of 0.9.0, or has judged another grant.

The fields are additions that 0.9.0 ignores, so they need no feature level.

**What was tried.**

| attempt | result |
| --- | --- |
| Ask the backend once a second at most, counting routine renewals | 150 denied deletions just after a start took 1.16 s. Five calls in a row are now made at once. |
| Make every denial wait for its own call | 800 denied sends, one after another, had not ended after 6 minutes. Past the burst, the last answer now stands for up to a second. A peer with an outbox still waits, since its posts would fail for good. |
| Report a new watch as stalled while the backend is asked | A channel that was simply left out got `stalled` before `denied`. A new channel now stays quiet for that call. |
| Repeat a denied read until the backend has answered | Beside a stalled home, `Heads` ran out of time before its second attempt. A read now waits up to 1.25 s for the call, and judges the same denial again. |
| Always wait 3 s for the backend | With a call that hung from the grant's end, a denial came after 5.16 s, against a promise of 5. That call now counts. |
| Filter ended revocations wherever they are read | Not built. A grant that was admitted while the time was ahead would have escaped when it came back. Shelving already handles that, so the sweep became exact instead. |

**The table.** `test/client/testdata/denials.txt` has 13 cases. Go replays them through 17 calls and 12 HTTP requests on
virtual time, and TypeScript through 13 calls on real bridges, with and without `as`. It found
[three more bugs](bugs/denials-found-by-the-table.md). `internal/peer/renewal/testdata/denials.txt` has the races, which
TypeScript also replays as a bridge of 0.9.0 would answer.

**Cost.** A Go or HTTP denial now takes a call of the backend and up to 0.5 s more. A peer that is denied all the time calls its backend once a second. A stored post to a forbidden channel waits
while the backend is down.
