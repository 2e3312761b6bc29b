# The browser client: filling a phone's link while checking everything

## The problem
A phone back from two days away has about 130 MB to fetch. A 100 Mbit/s link brings 11,000 records a second, and each needs
two hashes, parsing and a write to IndexedDB, on a main thread slowed four times. Before that it must show the newest 50
messages of 20 channels within 100 ms plus four round trips: 420 ms at 80 ms.

All figures are from `npm run bench` and `npm run bench:hash` in `sdk/js`, on a 32-core machine that other jobs kept at a
load of 5 to 100, so small differences mean nothing. The proxy has no loss and no TCP slow start, the link is `ws://`, and
Chromium slows only the page's main thread, not its network, crypto or storage threads.

## Hashing
| way | records a second, load about 5 | load about 25 |
| --- | --- | --- |
| WebAssembly (`hash-wasm`) | 42,000–46,000 | 23,000–29,000 |
| WebCrypto | 27,000–29,000 | 14,000–24,000 |
| WebCrypto for payloads, WebAssembly for links | 44,000–48,000 | 19,000–26,000 |

Each link of the chain needs the one before, so WebCrypto pays a trip to another thread for each. The mixed way is no
faster and makes parsing asynchronous. WebAssembly it is, at the price of `'wasm-unsafe-eval'` in a page's policy. Seals
are one a page, and use WebCrypto.

## What filled the link
| step | share of the link |
| --- | --- |
| First run, driven by Playwright | 55% (130,000 messages) |
| The same code, driven over a bare DevTools socket | 79% (60,000) |
| Entries under 64 KiB, one buffer for a link's hash, no `TextDecoder` for ASCII names | 90% and 95% in two runs (130,000) |

I expected hashing to be the cost, and it was a quarter of it. The first loss was the benchmark's own: Playwright watches
the network, so the page copied every WebSocket message to the debugger. The second was IndexedDB. Storing 28 MB as 200
values took 550–780 ms of main thread; as Blobs 290–400 ms; cut into 47 KB pieces 190–300 ms. So the archive cuts pages at
60,000 bytes. One put for each message was never tried.

## Credit
A fixed window is too small for a fast link or queues seconds of pages ahead of live messages on a slow one. The window is
256 KiB plus what was stored in the last two round trips and 200 ms. That doubles each round trip, stops at whichever of
the link and the device is slower, and needs no estimate of bandwidth.

## The screenful
Connecting and upgrading take two round trips, and the proof, Hello and Read leave together, so the first page arrives
after three. With 91 ms on the wire the floor is 331 ms. On a quiet machine the page keeps up with the wire, and runs take
about 350 ms. On a busy one its main thread is the limit, and the profile is flat: hashing is a fifth of the script's time,
and the browser's own work on the WebSocket costs as much as the whole script.

| tried, alternately with the code before it | medians, ms | before |
| --- | --- | --- |
| Rehearse the check on blank records during the first dial (kept) | 358, 354, 355, 353, 357 | 399, 368, 363, 361, 352 |
| Also hold back the standby's dial and the catch-up until the screenful is in | 364, 365 | 358, 354 |

The rehearsal is worth about 10 ms, and more under load. Holding work back lost, probably because it moved that work from a
wait to the very end. Profiled twice on a busy machine, single runs still took up to 489 ms.

TLS adds a round trip, and a floor of 411 ms leaves the target no room. Only a read inside the upgrade request could win that
back. It would have to be signed without the bridge's challenge, and so could be replayed; I did not build it.

## A crowd of senders
`npm run bench:crowd` returns senders with full outboxes to three bridges on one core, while a person posts through a Go
peer. Each channel used to have its own flight of 64 posts and a fixed hedge at 300 ms, and a hedge that was in vain sent the
whole flight again. With 300 senders, 10 channels each and 30 posts a channel:

| step | attempts a post | all saved, s | the person's longest wait, s |
| --- | --- | --- | --- |
| Before | 3.2, 3.3 | 29, 29 | 2.5, 4.2 |
| Go back to a round that turns out to be alive; wait twice the slowest recent answer | 2.5 | 23 | 2.4 |
| One window for all channels, which starts small and follows the answers' delay | 1.1, 1.1 | 15, 15 | 1.1, 1.1 |

A stalled channel must not hold the window, or one dead leader would stop the others. But with 1,500 senders that let each
hedge make room for a new post: 2.1 and 2.7 attempts a post, against 2.9 before. Halving the window at each hedge or refusal
made it 1.7 and 1.9. Nothing is shed, as it is in Go, because this outbox never gives up.

The final code, alternately with the old, three times each, against bridges that by then refused more cheaply:

| crowd | attempts a post | all saved, s | the person's longest wait, s |
| --- | --- | --- | --- |
| 300 senders, 90,000 posts | 2.6 → 1.0–1.1 | 15–23 → 9–13 | 3.0–10.6 → 0.9–1.0 |
| 1,500 senders, 30,000 posts | 2.6–2.9 → 1.3–1.4 | 8.5–15 → 5.6–5.9 | 3.0–5.5 → 1.7–2.2 |
| One sender, 320 posts of 4 KB at 1 Mbit/s | 1.9 → 1.0 | 11.5 → 11.5 | |

The person's median wait in the larger crowd rose, from 25–163 ms to 390–610, over a run that is shorter.

## Coming back as soon as a Go peer
The audit holds phones to the same promises as peers, and found this client late in three ways. Reading it beside
`internal/uplink` found more. Each has a test in `returns`, `dialler`, `watchdog`, `pipeline` or `pace.test.ts`.

| case | was | is |
| --- | --- | --- |
| A long outage | Each bridge's backoff grew to 20 s | One pace for the client: a dial every 0.5–1.2 s, the seats in turn |
| A lapsed grant | Dials went on, and counted as the bridges' failures: 6.6 s late | No seat is dialled without a grant |
| Primary and standby frozen | The third seat waited 10 s | A standby that is needed has 1 s to answer |
| A dial lost in a cut, or frozen in Firefox's one queue | Kept for 11 s | Given up after 2 s |
| A stale primary | Kept if the standby shared any stale home, and for 5 s after any move | Left for one with fewer, after 1.5 s at most |
| A post with no answer | Hedges slowed to 10 s | To 1.5 s, plus the path and the upload |
| Posts queued behind a stall | Went 1, 2, 4 at a time: 4.5 s for 21 at 300 ms | Go as fast as the window allows |
| History that the primary cannot give | Failed after 12 s | Asked of the standby in turn |

A short cap on each bridge's own backoff would have been less code, but three seats and three addresses would then take about
eight dials a second. The one pace takes under 2.2 when dials are refused, and under 1.3 when they time out.

Go gives up a TCP connect after 2 s and waits 10 s for the handshake. A WebSocket does not tell the two apart, and giving up every
dial after 2 s would never connect on a slow link or to crowded bridges. So once all the other seats are silent, one dial is kept.

The pace for crowds had a worse fault. At 300 ms it hedged after one round trip, where an ack takes three, and it took half of a
dial for the round trip. Every post hedged, and the window shut to one post for good. Now the path's time is three round trips of
a ping, or the quickest ack if bridges are farther apart than that. A stalled home halves the window once, and not at every hedge.
A far client also needs a floor under its window. With 1,500 senders, whose round trips look long too:

| floor | attempts a post | the person's longest wait, s |
| --- | --- | --- |
| None, as before | 1.5 | 2.0 |
| Always (74f0b6f) | 1.7, 1.7 | 3.5, 3.9 |
| Only against stalls: too slow to start beside a silent home | 1.3, 1.3 | 2.7, 2.8 |
| Also after each prompt answer (kept) | 1.35, 1.35 | 1.6, 2.5 |

## What the outbox takes from Go's
| Go has | here | why |
| --- | --- | --- |
| `term` | No | It lets one refusal speak for other attempts. This outbox closes an attempt only by its own answer, and a denied post with any other open is `maybeSaved`. `pipeline.test.ts` forces from a deposed leader's log to show it. |
| `in_doubt` | No | It gets an answer for a send that must end in 12 s. These never have to, so a crowd of them would only jump the queue. |
| `pause_ms` | No | A refusal already holds its channel for the whole hint, and halves the window of all. |
| Quick hedges | Yes | Each hedge waited for the last one's three round trips, and so missed a new leader by seconds. |

Go limits quick hedges with scouts. Here one allowance of bytes covers a slow link, many channels and a full outbox alike. It
began at 40 KB a second for 4 s, which let eight stalled channels make 149 attempts in 10 s, and is now 32 for 3.5 s.

The slowest delivery at 300 ms, from `npm run bench:faults -- --posts --round-trip-ms 300`, old and new alternately on two cores.
Time ran out before the third pair and part of the second.

| the bridge is | before, s | after, s |
| --- | --- | --- |
| Killed | 3.5, 3.8 | 2.2, 2.9 |
| Frozen | 4.6, 4.1 | 3.2 |
| Deaf | 4.8, 4.6 | 3.0 |

An earlier run of the old code, with single posts, took 5.2 s when deaf. The price: 500 senders with 20 posts each make 1.06 to 1.15
attempts a post, against 1.01 to 1.03, and finish in 3.1 to 3.4 s, against 3.0 to 3.1.

## Waits on a virtual clock
A limit in wall time fails on a slow machine, and real bridges cannot share a virtual clock with Node. So the client runs against
a model whose only knowledge is the bridges' timers. Its slowest reads are within about 0.3 s of real bridges' in all eight faults.
Of seven ways to break the client's reads it catches five, and the wall-time test missed the other two as well. My first model gave
a deaf leader's followers their 0.7 s of silence too. They stand as soon as it resigns.

## A phone that wakes
Denials of the old grant wait in the socket while the phone sleeps. The client judged them by its newest grant, so a backend that
answered before they were read ended every subscription. Each link now knows which grant its bridge has seen, from the echo of a
ping behind it. The first test of this passed on the old code, because one last beat was handled after the clock had jumped.

## A device that is short of processor time
On two cores, 90 to 96% busy, the audit's `phones` misses the 5 s with the old client and the new, and `returns` with the new. Each
live run waited for its own trip to WebCrypto's thread, and acks waited behind it. Checks now begin as runs arrive. In single runs
the slowest delivery went from 11.7 to 11.0 s in `phones` (15.3 with the old client), and from 9.2 to 7.2 s in `returns`. So that was
not the whole cause, and the rest is not traced.

## Damage or a crash?
`FileStorage` first judged a bad batch by its looks: torn if the file ended inside it, or one of its sectors was all zeros. But a
disk's damage looks the same, and so does any flaw in a post that holds zeros. That batch and all later ones went in silence.

| way to know what was synced | what it misses |
| --- | --- |
| Each batch records the last sync | The last synced batch, and any damage that reaches the file's end. Not built |
| A mark at the head, synced along with the next batch | The last batch, if the power also fails before the mark is written back. Not built |
| **A mark at the head, with a sync of its own** | A whole file that is deleted, or put back as it once was |

The second sync doubles a synced write of 1 KB. Medians of 500, old and new alternately on a busy disk: 3.98 → 7.94, 3.99 → 7.33
and 0.37 → 0.70 ms. Posts that come together share both syncs, and messages and cursors take none.

One mark is enough, with no spare: it is only rewritten while the whole log is synced, so if it is torn then no batch may be.
`test/log.test.ts` runs the storage on a disk that forgets, with a crash at every step. At first any bad mark counted as torn, and
seeds 46 and 1247 found logs that had also lost their end, just at a batch's edge, and passed. Now each byte of a torn mark must come from
an earlier mark or from that of the file's length.

Chromium had the same fault in another form. With one bit flipped, one sector zeroed or the end zeroed in its database file, it
opened an empty database with no error, and only the `dataLoss` field of the upgrade event told. That is now `damaged`. With the file
cut in half it kept 49 of 100 synced values and told nothing. An origin's databases share that file: all are
emptied, and only the first to be opened is told. The next section mends both.

A log from before the mark was refused as `damaged`, which an app answers by deleting it. It is now `incompatible`.

## A witness for IndexedDB
A database numbers its synced writes, and a witness outside its files gets each number afterwards. `localStorage` is missing in
workers, which left the Cache API and the origin's private file system (OPFS). The table has the median time of `Outbox.add`, which is
all of `send`, for 1 KB. Each was run alternately with the old code, on two cores of a machine at a load of 20 to 60. The script was not kept.

| witness | one send after another, ms | old | with pauses, ms | old |
| --- | --- | --- | --- | --- |
| OPFS, and `send` waits for it | 19.4, 16.3, 13.8 | 6.8, 5.6, 6.5 | 13.4, 14.4, 14.3 | 5.3, 5.6, 4.5 |
| Cache API | 10.4, 11.4, 7.8 | the same | 7.8, 8.7, 6.6 | the same |
| OPFS | 9.6, 8.9, 6.5 | the same | 5.5, 6.3, 5.2 | the same |
| OPFS, with the tally below | 5.1, 6.7, 4.3 | 2.2, 2.8, 2.5 | 5.2, 3.8, 4.6 | 3.3, 4.7, 3.3 |
| **The same, resting 50 ms after a record** | 1.9, 1.8, 1.5 | 1.3, 1.3, 2.0 | 4.1, 3.7, 4.3 | 4.0, 3.8, 3.2 |

Opening a storage takes 7 to 14 ms, against 1 to 3. Only Chromium was tried.

Three guesses were wrong, and each is now a test in `witness.test.ts`:
- **That one count would do.** With one byte cut from LevelDB's manifest, Chromium forgot a table and kept the newer log: 147 of 250
  posts, the last count among them, and no word. So the database keeps a tally of its latest 1,000 numbers, and a gap is a loss. Keeping them all
  would slow `open` without bound.
- **That a file's handle dies with the file.** A record that was under way brought the witness back after site data was cleared: a false alarm in
  32 of 50 clearings under constant writes. A file whose folder is gone cannot come back, and that gave none in 100.
- **That a crash leaves nothing behind.** Each that cuts a record off leaves a draft, and with 100 the file cannot be written. `open` removes them.

The witness needs no identity: a database that was made anew is behind it. A reported loss is written off in the database, which
takes the witness's number, so an unwritable witness cannot repeat the alarm. Only `open` does that. A storage that finds a loss as it
reconnects stops counting instead, since its client may never tell anyone, and site data may be half cleared.

A write that only removes is not counted, because a full quota refuses any put. So its loss alone goes unnoticed, and a post that had failed is tried again.
An app's own `deleteDatabase` cannot be told from damage, hence `IndexedDbStorage.delete`.

A sweep halved, emptied or flipped a bit in each kind of file, for three databases in one origin. Of its 21 cases one stayed silent: a flipped bit
in a value of over 64 KiB, which Chromium keeps in a file of its own. So an unsent post now has a checksum, in a field of its `Send` that was stored empty.

## Choices without numbers
- **Handle, then store the cursor.** The other order loses messages in a crash; this one repeats some, which `seq` shows.
  Stored messages go in the cursor's transaction, so a view that is rebuilt from them has no repeats.
- **The outbox never gives up**, unlike the Go peer's sends: a phone's user wants the post to go when it can. So one
  channel's posts go back to the oldest on any setback, each attempt naming the one before.
- **A new epoch forgets every open attempt**, and counts its post as perhaps saved. Go keeps them so that it can still refuse
  a send, which this outbox never does.
- **An expired grant drops the links.** Otherwise the bridge's denials would fail posts that only need the next grant.
- **Patience with silence doubles when a read is cut off.** A WebSocket shows nothing of a message until it is whole, and
  at 1 Mbit/s a page takes about as long as the 1.3 s after which the standby takes over.

## Two wrong tests
- I expected a forced shard to reset a cursor to the last message on the survivor's disk. One that the survivor holds
  without knowing it committed is saved anew in the new epoch, under another ID, so the reset rightly comes before it. The
  test now works the common place out from the IDs.
- I expected any flipped bit in a frame to fail the seal. The protobuf library ignores a tag's wire type, so nine flips in
  tags and the outer length decode to the same run. The test now flips every byte of the content.
