# In Firefox, a dialog during a write failed a post, and the storage was then called damaged

**State:** fixed

**Found** by a model-run tester, with `confirm()` and with a synchronous request.

**Cause.** Firefox goes on with a page's transactions during a dialog, but holds its promises back. The storage made dependent requests from promises. So a write committed without its new sum of posts. By the same cause a deposed host's write passed the fence, and a read of a range failed.

**Fix.** Every dependent request is made in the event of the one before it, through one helper.

**Cost.** None that was measured.

**Test.** "IndexedDB's writes stay whole and fenced while promises are held back", in `storage.test.ts`. It delays promises in Chromium.
