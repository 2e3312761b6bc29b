# A browser could evict unsent posts

**State:** fixed

**Found** by reading. A browser that is short of room removes whole sites' data, unless a site has asked that it persist. The client never asked.

**Fix.** `IndexedDbStorage.open` calls `navigator.storage.persist`, and does not wait, since Firefox asks the user. `storage.persistent` resolves with the answer. A worker cannot ask, so there it gives what a page of the site was told.

Asking at the first post would spare readers Firefox's question. But the device's key and cursors are in the same storage, and the answer would come after the post that needs it.

**Limit.** The browser may say no. Only the app can tell its user so.

**Test.** "IndexedDB asks to persist, does not wait for the answer, and tells it", in `storage.test.ts`, failed first. It runs in Chromium with a scripted answer. No eviction was provoked.
