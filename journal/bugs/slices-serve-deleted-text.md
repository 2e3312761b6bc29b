# The rest of a sliced page had a text that was deleted meanwhile

**State:** fixed

**Found** by a model-run tester, on the real programs. At 128 kbit/s, a bridge wrote a text 11.5 s after its deletion's ack, and 8 s after the same reader had got the deletion.

**Cause.** Once the first slice of a write had gone, nothing was erased in the rest of it.

**Fix.** Deletions are looked for before each slice, and erased in the records that have not gone. If the last slice ended inside the deleted message, or the page is compressed, the read ends and the peer asks again.

**Cost.** At 128 kbit/s, a compressed page that takes 12 s took 15 s with one deletion in it. With one every 3 s for 51 s, it arrived only after they had stopped, at 64 s. A page that is not compressed lost no time.
A sliced page also needs its home's word every 2 s, as the next page does. The long wait was [ended later](compressed-page-restarts-at-each-deletion.md).

**Tests.** `TestADeletionReachesWhatIsLeftOfASlicedPage`, which failed first, and `TestADeletionSpoilsACompressedPageThatHasBegun`.
