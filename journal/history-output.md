# History through HTTP and the command line

**Problem.** A catch-up is up to a gigabyte, and every way of reading it should be near the Go package's speed.
`go test ./e2e -run '^$' -bench History` reads the same ranges of 1 KB messages four ways. The figures below are single
runs of three to five reads on a shared 32-core machine, in MB/s of payload, for 100,000 messages.

| way | text, first version | text, now | binary, first version | binary, now |
| --- | --- | --- | --- | --- |
| Go package | 559 | 510 | 413 | 593 |
| HTTP | 231 | 275 | 211 | 280 |
| `history --json` | 192 | 282 | 169 | 280 |
| `history` | 41 | 138 | 59 | 109 |

Fifty messages took 1 to 2 ms through the package and HTTP, and 8 to 12 ms through the command, which is mostly the
start of a process. That gap was left alone. The package's column did not change in code, so it shows the noise.

**The worst gap** was the readable form, at a thirteenth of the package's speed. It decoded each line with
`encoding/json` and formatted it with `fmt`. It now picks five fields out with `gjson` and appends to the output buffer.

**The server** wrote each line with `encoding/json`. It now appends by hand, and scans strings eight bytes at a time. A
property test and a fuzz target read the result back with `encoding/json`. This also let it escape U+0085, at which some
languages split lines.

**Wrong guess.** I expected the hand-written encoder to bring HTTP level with the package. It gained about a quarter. The
likely reason, not measured, is that the peer process has one thread for TLS, hashing, encoding and writing, while the
package in the benchmark has many.
