# A failed read is not "nothing there"

**The problem.** A few seconds of EIO made a bridge delete the only copy of 30 acknowledged posts. Model-run testers showed
seven such bugs, and the kind had been mended one caller at a time before. Each caller of the raw reader chose for itself what
an error meant. The purge waited 2 minutes for a sector, while the sifting, a force's recovery, its loans and the check of orphaned
tables took the file for empty. Listings and `stat` had the same fault in nine places.

**The design.**

- `Folder.readRaw` is the only reader of files past Pebble, notes included. Its answer is whole, damaged for good, or
  `ErrMayComeBack`. One clock for each file's sectors serves all callers, so they wait side by side.
- `Store.EraseAside` lists the folder itself, and deletes it only if every file that it finds has been sifted. A failed
  listing keeps the folder.
- A file is another `IdleFile` once sectors that counted as lost can be read again. The proof before a deletion reads it, so
  it is sifted again first.
- Only ENOENT means that a name is free, a folder empty or a note absent.

**What lost, on paper.**

| option | why not |
| --- | --- |
| Return EIO and wait for ever | One bad sector would block a force and `network recover` for good. |
| Read leniently to fill holes, and strictly only before giving up | A recovery cannot see the holes that an unread file hides. A strict second reading also proves nothing of the first. |
| Fail the start at an unreadable orphan | A bad sector would keep the bridge down. Setting the database aside deletes nothing, and heals by itself. |
| Give up an unreadable file of stranded posts after 2 minutes | It is often one sector, and the only copy. Only `Add` has to work beside it. |

**What it costs.** A force whose survivor or lender has a bad sector waits until that has failed for 2 minutes, and so does
the sifting after each start. A passing error on an orphaned table costs a refill.

**Tests.** `store/readerrors_test.go` begins an outage of 1, 4 and 60 operations at each operation in turn, through a start, a
force's recovery, a sifting, a setting aside and a deletion. The first four failed before the change, at each length.
