# On a slow link, each deletion starts a compressed page again

**State:** open

**Found** while measuring [the fix](slices-serve-deleted-text.md) that caused it. At 128 kbit/s, a page that needs 12 s took 64 s, with a deletion every 3 s. It arrived only once the deletions had stopped.

**Cause.** A text cannot be erased in the rest of a compressed page, so the read ends. The client asks again, and gets a compressed page from its start.

**Not tried.** A page with erased records could go uncompressed. That would slow each later read of it, so it should last only for a while after a deletion.

**Test.** `TestASlicedPageArrivesWhileItsFirstMessagesAreDeleted/compressed` is expected to fail. The case `plain` is its control.
