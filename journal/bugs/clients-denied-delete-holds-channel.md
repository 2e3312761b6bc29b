# While the backend was down, a denied deletion held up a TypeScript client's posts

**State:** fixed

**Found** by a model-run tester. The user deleted another's message. Later posts to that channel waited for the whole outage.

**Cause.** Even the home's denial was final only after a call that had given a grant.

**Fix.** If the grant does not moderate the channel, a failed call also ends a deletion that the home has denied. The Go peer ends it at once.

**Cost.** A user who has just become a moderator must repeat a deletion that met an outage of the backend.

**Tests.** "a denied deletion holds up no post while the backend is down" in `sdk/js/test/held-grants.test.ts`.
