# Replacing a damaged table dropped records that a thin spare needed

> **Not in.** Thin spares belong to [the unreleased work](../unreleased-work.md), and are not in the product yet.

**State:** fixed before any release had it

**Found** by a model-run tester who read the code. In the test, one bad block cost 11 of a channel's 12 messages, and left no mark in their place. That mattered if the survivor was then lost too.

**Cause.** A cut writes a table's range again from the records that count or are staged. A seat stages a channel only up to the first message whose deletion it alone has, but its thin spare relies on the later ones too. Renewing a table from its own content had the same fault, and kept no copy in `damaged-N`.

**Fix.** A mending or a renewal keeps every record that the spare pins. Only the spare can say which of those a bad block has taken, so the seat takes it back before a cut.

**Tests.** `TestACutDropsNothingThatAThinSparePins` and `TestRenewingATableDropsNothingThatAThinSparePins`, which both failed first.

**Since then.** Those tests went in 518c9a57, with [the unreleased work](../unreleased-work.md). Commit f05bfba8 has that tree.
