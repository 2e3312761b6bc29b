# The phone that was away for two days

## The problem

Nobody had measured the real TypeScript client against its targets: every count and the open channel's newest 50 within 1 s over 80 ms round trips, and then 90% of a 100 Mbit/s link.
An earlier study had also found that a page of made-up JSON chat shrinks by 45 to 68%, a single message by 27% at most, and ciphertext by 5 to 8%.

## The measurement

`npm run bench:away` starts an app in Chromium, with IndexedDB and every check on, behind a shaped link to four real bridges. Connecting takes two round trips, as TCP and TLS would, and the grant three. The link has no loss and no slow start.
The app watches 200 channels with previews, shows one channel's newest 50, and then fetches all of that channel. Runs with and without compression take turns, three of each. Everything shared three cores of a busy machine.

| link, and how much the browser is slowed | counts and newest 50 | the rest, plain | compressed |
| --- | --- | --- | --- |
| 100 Mbit/s, not slowed; 146 MB | 367 to 401 ms | 12.3 s, 98% of the link | **5.9 s** in 68 MB, with the link 94 to 95% busy |
| 20 Mbit/s, 4 times; 23 MB | 512 to 593 ms | 9.6 s, 98% | **4.7 s** in 11 MB, 93 to 94% busy |
| 100 Mbit/s, 4 times; 146 MB | 478 to 615 ms | 12.4 to 16.6 s, 73 to 97% | 13.2 to 16.2 s in 68 MB, with records at 75 to 92% of the link's rate |
| 100 Mbit/s, ciphertext, 2,000 channels; 110 MB, one run each, not slowed and 4 times | 449 to 692 ms | 9.3 and 9.4 s | 9.4 and 9.5 s |

So the link was full already, and the worst gap was the bytes themselves. The one miss is a slow phone on a fast link, where its processor is the limit with or without compression.
Its profile is flat. Of 3.3 to 3.9 s for 112 MB, not slowed, the browser's own work takes a third, hashing a sixth, and IndexedDB's puts a tenth. We found nothing there that was worth changing alone.

## Choices

On one page of 128 posts, 138 KB:

| compressor | saves | MB/s |
| --- | --- | --- |
| DEFLATE, level 1 | 52.1% | 177 |
| **DEFLATE, level 2** | 52.8% | 182 |
| DEFLATE, level 4; 6; 9 | 51.8; 52.7; 54.1% | 105; 82; 33 |
| zstd | 55.2% | 76 |

Level 2 gives up on random bytes at 12 GB/s, so trying costs an encrypted channel nothing. We had guessed level 4 before measuring. zstd's two points would need a larger decoder in the client.
The WebSocket's own compression works for each link by itself, so a crowd would cost a bridge the same page again and again.

| inflater, MB/s | Node | Hermes |
| --- | --- | --- |
| fflate, whole | 100 | 9.9 |
| fflate, in pieces, which it needs to stop at a bound | 82 | 8.8 |
| **pako** | 118 | 14.8 |

Hermes hashes at 2.8 MB/s, so inflating adds a fifth of that. We expected the browser's `DecompressionStream` to be far cheaper than any of these, and built it ([the patch](compressed-pages-native.patch)).
The main thread was busy for 3.9 s with it and 4.1 s with pako, against 3.9 and 3.3 s in the plain runs beside them. The slowed browser took 11.9 to 16.5 s. That is no gain beyond the noise, and React Native needs pako anyway.
So there is one inflater. It adds 31 KB to the chat page's 259.

A bridge compresses only whole cached pages, for the first reader that asks, and keeps the result with the page. The ends of a range, and what comes from the last two minutes in memory, are seldom the same for two readers, and go as they are.
A quarter of the processors may compress at once, and a reader that finds them busy gets its page plain, so a crowd never waits for it. Go peers do not ask, since their links are often faster than one compressor.

## What it costs

A device that is slower than its link pays up to about a quarter more time for half the bytes: an earlier pair of runs had 12.5 s against 9.7. We took that, because such devices mostly pay for their bytes and seldom have 100 Mbit/s.
The cache holds about a third fewer pages of text. The size of a page now says something of how alike its messages are, to anyone who sees the traffic.
