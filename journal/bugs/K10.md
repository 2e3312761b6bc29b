# A browser loses unsent posts without a word

**State:** fixed, but for a limit

**Found** in the design, and shown in its first three forms by a model-run tester of the clients (`clients-K10-browser-loses-posts-silently`). Each needs damage to the browser's files.

| form | cause | state |
| --- | --- | --- |
| The browser is killed within 50 ms of a post, and its database loses that post | The witness's file was written after `send` had returned | Fixed: a synced write waits for it |
| The database loses an old table, and 1,000 synced writes have followed | The tally keeps only the last 1,000 numbers | Fixed: each write that touches the outbox stores the sum of its posts' numbers |
| The database and both copies of the witness are damaged | A witness that could not be read counted as one that had seen no write | Fixed: a witness that once existed and is now unreadable is reported |
| The database is damaged, and the witness goes back as far | What is left is sound and agrees | A limit |

**The second form.** Keeping every number grows without bound, and counting the outbox's keys in each write is quadratic in a long outbox. A count in memory goes wrong when one of several overlapping writes fails.
So the write's own transaction reads the keys that it touches, before and after, and moves the sum by the difference. A sum, unlike a count, also shows a lost table that held one post and the removal of another.

**The third form** was first thought to be the state of a device that never had the post. It is not: the database still counts writes, or the witness's folder is still there.
The first try took any unreadable file for a lost one, and raised a false alarm after a crash in a device's very first record. So an empty folder now marks a file that has once been written.
Where the file cannot be written, nothing is reported, or every opening would be.

**The limit.** If both copies go back to an older count, the device is in a state that it has really been in, and no fix is possible.
If the note in `localStorage` goes back and the file is damaged, the file could raise the alarm alone. But a page cannot sync that file, so a mere power cut may leave it so, with the synced database whole.
That alarm would be false nearly every time, and the test "a witness that is cut short stops nothing" forbids it. What a power cut really leaves of the file was not measured.

So two histories can leave the same bytes. In one, the device made two posts and the power failed as the file was written. In the other it made five, and then the database, the note and the file were all harmed.
No bridge can tell them apart either, since the three posts were never sent. A third witness would move the limit to four faults at once, and would be no more synced than the other two.

**Cost.** If both copies are lost and the database is whole, `open` rejects once with `damaged`, and nothing is lost. A first opening waits for the file. A `send` in a browser waits for one more file to be written, and for three more reads in its transaction. A removal on a full quota drops the sum until the next write to the outbox.
If an older release settles posts in between, the next opening reports `damaged` once, with nothing lost.

**Test.** `witness.test.ts`, "a loss is reported though the browser was killed as soon as the post had returned" and "a database that has lost those posts says so once". For the third form, the four cases of "a loss is reported once though the witness's note is gone". All failed first, and the find's script now holds in that form.
Two older tests that hold the witness's file back now do so without waiting for the post. The limit has no test of its own: one that demanded a report would contradict "a witness that is cut short stops nothing".
