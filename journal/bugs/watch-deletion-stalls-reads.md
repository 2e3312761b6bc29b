# Deletions during a read stopped a catch-up for 30 s

**State:** fixed

A model-run tester erased 8,000 posts while clients read their channel. A TypeScript catch-up paused for 30 s, and a `history` call failed after 13 s.

**Cause.** The bridge charged a page to the reader's credit, and then erased messages in it. The reader gave back only the bytes that it got. Once the difference exceeded the window, each side waited for the other.

**Fix.** `correctCharge` settles the difference when the pages are written, whichever way the bridge learned of the deletions. It is in the bridge, so it serves Go, HTTP and TypeScript readers of every release.

**Test.** `TestAReaderIsChargedOnlyForWhatItGets`.
