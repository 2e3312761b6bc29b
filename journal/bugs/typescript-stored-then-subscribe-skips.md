# `stored` and then `subscribe` skipped a message if the channel had just been closed while its handler ran

**State:** fixed

A model-run tester of the TypeScript client found it by remounting a view: it showed 1 and 3.

**Cause.** A closed subscription's handler still stores its cursor when it returns. The next subscription waited for that, and `stored` did not.

**Fix.** The archive keeps the steps that the application has taken and the storage lacks (`unstored.ts`). `stored` and the next subscription both go on from the last of them.
An event that a closed handler throws on is delivered again, unless `stored` has shown it. A channel that is being forgotten has nothing stored.

**What was turned down.** Having `stored` wait would hang a handler that closes its subscription and rebuilds its view. Storing the cursor at `close` would lose the event to a crash.

**Tests.** `remount.test.ts`, and the seeded `readers.test.ts`.
