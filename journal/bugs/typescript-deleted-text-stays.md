# Deleted text stayed in the storage of the very client that deleted it

**State:** fixed

A model-run tester of the TypeScript client found three ways: with no subscription, with a closed one, and in the background.

**Cause.** Only a deletion that a subscription delivered erased anything, and a purge that was resting waited for a timer that `background` stops.

**Fix.** When the client's own deletion is saved, it erases its copy and owes a purge, and does so again behind a handler that still has the message. Each channel's rewrites take turns with its other writes.
A client with no timer purges at once. `forget` owes a purge too.

**Cost.** Each `forget` leads to a rewrite of a `FileStorage`, paced as those after deletions are.
A crash or a full disk just as the deletion is saved leaves the copy until the channel's next subscription delivers the deletion.

**Test.** `own-deletion.test.ts`.
