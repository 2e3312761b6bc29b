# Catching up on reactions to pictures held the turn for reads of state

**State:** fixed

A model-run tester had one user's followers catch up on reactions to 4,200 posts of 128 KiB. Other channels' changes took up to 8.5 s, and on 0.9.0 18.7 s.

**Cause.** A page of changes loads each message that they are about, to see who posted it and that it is still there. Those bytes
counted neither towards the page's end nor in [its charge](../state-reads-under-load.md).

**Fix.** Each 16 KiB that a page loads count as a row. A turn also costs at least the time that it took, which covers any other hidden work.

**Cost.** A page has changes about some 240 pictures at most. Keeping the author in the index would save the loads, but needs a new kind of row.

**Test.** `TestChangesAboutPicturesEndAPageSoonerAndCostMore`.
