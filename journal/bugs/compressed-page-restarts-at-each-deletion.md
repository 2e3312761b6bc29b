# On a slow link, each deletion starts a compressed page again

**State:** fixed

**Found** while measuring [the fix](slices-serve-deleted-text.md) that caused it. At 128 kbit/s, a page that needs 12 s took 64 s, with a deletion every 3 s. It arrived only once the deletions had stopped.

**Cause.** A text cannot be erased in the rest of a compressed page, so the read ends. The client asks again, and gets a compressed page from its start.

**Fix.** Once a deletion has ended a page, that link's pages go uncompressed for 30 s. Texts can be erased in the rest of those, so the second try arrives. Other readers of the page still get it compressed.

**Cost.** That reader gets more bytes for half a minute. One that asks again at its standby can lose a second try there.

**Test.** `TestASlicedPageArrivesWhileItsFirstMessagesAreDeleted/compressed` was expected to fail with ten tries. It now allows two, which share a link as a client's do.
