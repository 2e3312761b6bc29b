# `IndexedDbStorage.open` said "open in another tab" when the page was only busy for 2 s

**State:** fixed

**Found** by a model-run tester of the TypeScript client, 8 of 8 times in Chromium.

**Cause.** The wait for the lock was aborted by a timer, which also runs out while the page is too busy to take a free lock. Any other failure counted as a rival too.

**Fix.** When the wait runs out, the request stays, and is given up only if the browser still lists it as queued. Other errors pass as they are.

**Wrong guess.** Asking again with `ifAvailable` after the abort, as the find suggests, still failed: the browser had granted the lock to the aborted request, and had not yet taken it back.

**Cost.** None.

**Test.** `storage.test.ts`, "a page that is busy while it opens IndexedDB is not told of another tab".
