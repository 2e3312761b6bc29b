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
after three. With 91 ms on the wire the floor is 331 ms. Runs take 350–530 ms with a median near 410: the rest is
checking 27 pages in code that the JIT has not yet seen. Warming it on dummy records gained 10–14 ms, inside the noise, so
I left that out. TLS adds a round trip, which the target then has no room for.

## Choices without numbers
- **Handle, then store the cursor.** The other order loses messages in a crash; this one repeats some, which `seq` shows.
  Stored messages go in the cursor's transaction, so a view that is rebuilt from them has no repeats.
- **The outbox never gives up**, unlike the Go peer's sends: a phone's user wants the post to go when it can. So one
  channel's posts go back to the oldest on any setback, each attempt naming the one before.
- **An expired grant drops the links.** Otherwise the bridge's denials would fail posts that only need the next grant.
- **Patience with silence doubles when a read is cut off.** A WebSocket shows nothing of a message until it is whole, and
  at 1 Mbit/s a page takes about as long as the 1.3 s after which the standby takes over.

## Two wrong tests
- I expected a forced shard to reset a cursor to the last message on the survivor's disk. One that the survivor holds
  without knowing it committed is saved anew in the new epoch, under another ID, so the reset rightly comes before it. The
  test now works the common place out from the IDs.
- I expected any flipped bit in a frame to fail the seal. The protobuf library ignores a tag's wire type, so nine flips in
  tags and the outer length decode to the same run. The test now flips every byte of the content.
