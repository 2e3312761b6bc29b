# History through HTTP and the command line

**Problem.** A catch-up is up to a gigabyte, and every way of reading it should be near the Go package's speed.
`go test ./e2e -run '^$' -bench History` reads the same ranges of 1 KB messages four ways. The figures are single runs of
several reads, in MB/s of payload, for 100,000 messages of text; of binary. The first two columns are from a shared 32-core
machine, and the last two from ten cores of a faster one, so compare only within a pair.

| way | first version | own encoder | the same, later | more threads, own decoder |
| --- | --- | --- | --- | --- |
| Go package | 559; 413 | 510; 593 | 1,093; 1,175 | 1,006; 967 |
| HTTP | 231; 211 | 275; 280 | 346; 346 | 761; 592 |
| `history --json` | 192; 169 | 282; 280 | 342; 330 | 668; 603 |
| `history` | 41; 59 | 138; 109 | 177; 143 | 421; 444 |

Fifty messages take 0.7 ms through the package, 0.9 ms through HTTP, and 6 to 8 ms through the command, which is mostly the
start of a process. That gap was left alone. The package's code is the same within each pair, so it shows the noise.

**The worst gap** was the readable form, at a thirteenth of the package's speed. It decoded each line with
`encoding/json` and formatted it with `fmt`. It now picks four fields out with `gjson`, and copies the payload to the
output in one pass, eight bytes at a time.

**Letting `gjson` read the payload too** would drop the hand-made cut and unescaping. In four alternating runs on four busy
cores, `history` fell from 284–378 to 108–159 MB/s for text, and from 276–366 to 95–133 for binary, so the cut stays. A
benchmark of one repeated line had shown only 15 to 40% more time, and `encoding/json` three to seven times as much.

**The server** wrote each line with `encoding/json`. It now appends by hand, and scans strings eight bytes at a time. A
property test and a fuzz target read the result back with `encoding/json`. This also let it escape U+0085, at which some
languages split lines.

**Wrong guess.** I expected the hand-written encoder to bring HTTP level with the package. It gained about a quarter. The
real limit was the peer's one thread, which did TLS, hashing, encoding and writing in turn. One thread is cheapest for live
messages, so the peer takes four only while it serves over 2 MiB a second.
