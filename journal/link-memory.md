# A link's memory, and the collector's room

## The problem

A link took 36 KB, and the target is 15. Its live heap was 16.4 KB and its goroutine 2.5, and Go lets a heap double between collections.

[Own records](own-records.md) and [the poller](polled-links.md) left about 10 KB alive, so the collector's room was then half of the rest.

## The options

| option | verdict |
| --- | --- |
| A lower `GOGC` | Not taken. The collector is already 12% of a return, and crowds come first. |
| **Room for 15 s of garbage, between 30 and 100% of the live heap** | Built, as `memory.FitSlack`. A crowd gets the usual room within a second. |

By itself that [saves about 2 KB](polled-links.md#what-each-change-gains). Its cost in processor time was within the noise, and is about 3% by arithmetic.

## The target is missed

A link takes **19 KB.** These are its live bytes, from one heap profile of 32,000 links, half of them standbys.

| part | bytes |
| --- | --- |
| Two AES-GCM keys, and the rest of TLS | 1,800 |
| The roster's member, its channels and its pass | 1,800 |
| The session, its context, its token and its share of reads | 1,900 |
| Its grant, and its user's budgets | 1,200 |
| The link, its socket, its flow and its place at the door | 1,600 |
| Not the link's own: pooled buffers, windows, the program's tables, and all that is too small to list | 2,600 |

Thirty percent of room would make that 14 KB. My guess for the rest is that a crowd's garbage lies between the objects that last, so their pages cannot be given back. That was not measured.
No part is large, so 15 KB would need most of them to shrink by a quarter.

## How many reads a bridge holds

A connection's third and further reads are told to come back while the bridge has as many as fit, which is 1,024 at 256 MiB and about 42,000
at 4 GiB. With twice as many, so is its second read of history.
