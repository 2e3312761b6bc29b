# The map remembers its dial ranges, and stays format 3

**Problem.** The dial ranges are one fact, which a change replaces whole. So nothing showed that a range had been dropped, and [an old list brought it back](bugs/old-list-relists-dropped-range.md).

**Options.** Only the last was built.

- A guarded fact for each range, as for issuers. Nodes of 0.8.4 would still read the old fact, so both would have to be written and could disagree.
- A list of dropped ranges in one more fact. Of two changes that cross, one's list would be lost.
- A fact for each range at its drop. A list that loses to a crossing one is dropped by a signer who never saw it, so the record must be made at the listing too. A list of 1,000 ranges would also take 130 KB.
- **One fact for each change, with the ranges that no such fact has yet, named by its hash.** None replaces another, and switching between known ranges adds nothing. A map that is short of room skips it.

**The format's number.** The plan was to raise it to 4. But every bridge, peer and TypeScript client of 0.8.4 refuses a text whose first line has another number than 3, so a rolling upgrade would have needed both headers, chosen for each link and file.
Format 3 already says that a node keeps and passes on a fact whose subject it does not know, and only the operator's command reads this one. So it is an optional part of format 3, with a fixture of its own, as are the additions before it.
