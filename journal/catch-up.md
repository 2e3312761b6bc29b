# Catch-up

**Problem.** A returning phone has missed up to 1.1 GB, a fifth of the network may return at once, and live messages must
not wait behind either.

## Flow control

| option | verdict |
| --- | --- |
| The peer asks for each page | It cannot pipeline without knowing where pages end, and large payloads cut pages short. |
| TCP's own window | It fills the bottleneck's queue. At 100 Mbit/s a 4 MB socket buffer is 320 ms in front of every live message. |
| A fixed credit window | 1 MB is right for 100 Mbit/s and 80 ms, and wrong for everything else. |
| Credit for the measured rate times (1.25 round trips + 30 ms) | Chosen. It grows by half each sample while the window is the limit, and queues about 50 ms when the link is. |

These are arithmetic, not runs. Only the last was built.

## Storms

A place for each download, held to its end, would let a few slow phones starve the rest for minutes. So there are many
places (1,024), pages take turns on half the processors, and a read that has had 10 s gives way if others wait. It costs
nothing to stop one, because the peer resumes from its cursor. Each refused read is booked its own time to return.

Neighbours could serve a storm's history, but bridges alone can clear a 10-minute storm in about 20 s, and pages from
peers would need the same fallback anyway.

The hints were tested with 2,048 reads at once on one bridge process (`go test ./e2e -run Crowd -v`).

| hints | retries |
| --- | --- |
| From the mean stay of the reads that have ended | 4,719. The first to end were quick, so the mean was far too low. |
| A stay is at least 1 s, and longer while no place comes free | 1,871–2,051 |
| A stay is at least 3 s | 987–1,032: one for each read that did not fit. Chosen. All finish in 4.6 s. |

## Live messages in a storm

A peer that was still catching up got some live messages 10 s late. A peer's live window holds 5 s, so a channel that
takes longer to fetch needs a second, small read to join up. That read was not paced, but paced pages slept while they
held the turns, so it waited a whole round of the crowd for each page. A channel that had missed nothing could also sit
in a large read that was refused, and a fifth download cancelled the other four.

Now each page has a priority, and waits only behind its own kind. A read takes its shortest range first, and needs a
place only when it comes to a large page. Only the smallest download is stopped to make room.

The runs have 3,000 peers, of which 1,463 return to 6.2 GB, on one machine. The three bridges are held to one or two
cores so that they are the bottleneck. Each figure is one run, and the slowest delivery.

| design | one core: others; while catching up; all caught up | two cores, and a bridge killed 6 s into the storm |
| --- | --- | --- |
| One line for all pages | 2.9 s; 2.0 s; 30 s | 1.78 s; 2.50 s; 20 s |
| Small reads go at once | 3.5 s; 2.8 s; 28 s | not run |
| Ranges of up to 64 messages go at once, and small reads share the pace from their own line. Chosen. | 2.4 s; 1.6 s; 32 s | 0.71 s; 0.59 s; 25 s |

The second was my first guess. It failed because about half of a crowd has small reads, and the old line had held those
back by accident. Both later rows start a crowd at 48 MB/s, and not at full speed until the first late probe. What is left
on one core falls in the 2 s in which the crowd shakes hands.

Ranking a page by the age of its messages was not built. It would treat a burst as live however large, and a bridge knows a
page's age only after loading it. With 8,000 peers and the bridges on the same ten cores, both the first design and the
second broke the 5 s promise in the 10 s after the return. The cause was not traced; the cores were saturated.

## Look-ahead

It was first tied to the reader's remaining credit, which is near zero exactly when the pipeline is full. It is now 48
pages for a lone read, and shrinks as reads share the cache, so that no page is evicted before it is sent.

## Speed on a fast link

200,000 messages came at 290 MB/s, level with JetStream, and a second read of them at over 700. Much of a first read was
the kernel's lock on the address space: glibc grew a heap for each thread that loaded Pebble's block cache, with one
`mprotect` for each block. A build without cgo never had the fault.

Figures are MB/s from `go -C lab/baselines run . --rows catch-up`. These are from a 32-core machine, and those marked *
from a busy one.

| option | result | verdict |
| --- | --- | --- |
| As it was | 244–306; 284–293* | |
| 4 loads at once, not 64 | 463–560* | Dropped: a cold disk or a distant home needs the depth. |
| A 16 MB block cache | 484–520* | Dropped: saves need their filters and indexes cached. |
| One malloc heap, set by a C constructor | 475–551 | Dropped: the system is to be written in Go. |
| With that, the page cache stays at 32 MiB for a lone read | 468–561 | No faster. Kept for its memory. |
| With those, huge pages for malloc | 392–580 | Dropped. |
| The client holds 24 MiB unused while its window is large | 530–601 | Chosen. A 4 MB heap was collected about 100 times a download, and now 25. It costs 20 to 60 MB while it lasts. |
| One malloc heap, set from `init` | 348–355 | Dropped. By then several heaps exist, and the limit sends every thread to them. |

These are from ten cores of a busy machine, where JetStream made 394–593.

| option | result | verdict |
| --- | --- | --- |
| As in the last row above | 785–805; 312 with `GOMAXPROCS=32` | The fault grows with the threads. |
| No limit on heaps, and a pad as large as one, so that each is mapped whole | 937–992; 860–1,059 with 32 | Dropped (b0c49d1). Each arena keeps its own peak: a home held 1.2 GB after reads of a 1.4 GB store, not 0.7, and 1.8 GB with a 14 GB store. |
| The same, with `malloc_trim` every 5 s | 0.8 GB | Dropped: it locks each arena in turn, which saves could feel. |
| Reading ahead 256 KiB, not 64 | 934–1,069 | No faster, and a small catch-up pays for the memory. |
| The next read from the socket runs beside decryption | 757–943; later 959–1,160 against 1,140–1,510 | Dropped. The reading goroutine was the busiest, but handing over cost more. |
| A window sample ends once two windows have been taken | 1,002–1,284 | Chosen. The first 60 ms had run on the window for a phone. It needs 2.5 MB at least: without that, a burst of three pages opened a small window wide. |
| A page's buffer has 3% to spare, and seals are checked with curve25519-voi | 1,140–1,510 | Chosen. Measured together. |
| The limit on heaps and the large pad, and the heaps from before `init` stretched once | 989–1,141 with 32; 0.7 GB | Chosen. It costs about 11 MB. |

Pebble's iterators cannot bypass the block cache. The store still hashes each page, a sixth of the bridge's work: another
bridge seals what it is sent, so this is the only check against the chain that was saved. Frames cannot be pooled in the
client, because payloads point into them and callers may keep those.

## The newest messages

TCP, TLS and the request take a round trip each, and 1,000 messages take 90 ms at 100 Mbit/s. With 80 ms round trips that
is 330 ms, and the target is 420.

`Subscribe` from `Last(50)` located its ranges and then read them, in 417 ms. It now asks for the pages with the ranges, and
the subscription takes over that read: 335 ms. A catch-up from cursors still takes the two steps, on purpose. Its first
window would otherwise share the link with the screenful. (`go test ./e2e -run '^$' -bench Screenful`. The shaped link has
no slow start, which on a real one adds round trips.)

With the bridges 80 ms apart too it takes 607 ms at most in ten returns. It was 764, though the median rose from 541 to 606.
A quorum's word takes up to three round trips (to a seat, its leader, and a majority) and a distant page one more.
Even one of them leaves only 10 ms for everything else. Answering from a bridge's live window would skip them, but could
leave out a message that was acknowledged before the query. A leader's lease would rest the answer on clocks. Neither was built.

## Reads while a bridge fails

An audit saw one `Subscribe` take 5.3 s beside a deaf bridge. With reads begun every 150 ms around ten kinds of fault
(`go test ./e2e -run OneBridgesFault -v`), nine kinds broke 2.5 s. Logging each attempt showed four causes.

| attempts of a slow read | cause | now |
| --- | --- | --- |
| 2.5 s, "no answer from shard" | The bridge waited for a seat that its feed had long left. | It asks again when the feed moves. |
| That, then 3 s of silence | The retry went to the standby, which was the failed bridge. This was the audit's case. | The standby comes after two failures, or a refusal for overload. |
| 3 s of silence | The primary was deaf, and its beats went on. | A read that has waited 0.5 s pings it. |
| 1 s, "no quorum", several times | The primary was cut from the home, and only joined channels made a peer leave it. | After 1.5 s a read's homes count too. |

The TypeScript client never judged an unanswered ping of its primary. Beside a deaf bridge its history failed after 12 s,
and a new subscription got nothing for the 30 s that the test waited (`sdk/js/test/reads.test.ts`).

| slowest read | before | after |
| --- | --- | --- |
| Go | 5.6 s | 1.9 s |
| Go, over 300 ms round trips | 8.4 s | 4.5 s |
| TypeScript, with the mended bridge in both | over 30 s | 1.9 s |

**Wrong guess.** The first thought was that reads lacked the hedge that sends have. A hedge was not built: every read in a
storm is slow, so it would double the storm, first window and all. A ping is one small frame, and a wait costs two unless the
bridge says that it is stale. A Go peer whose standby has been put off for a crowd sends none. The 1.5 s keep an election from
moving readers: in 30 faults, 2 of 543 peers of the other bridges moved.

**A fault of the first mend.** It pinged the standby only once the primary had answered. Over 300 ms round trips the next
ping of the primary then came first and voided the comparison, so a read took 9.5 s where it had taken 5.5. Nothing now
pings a stale primary while the standby's answer is due.

**Two pings, not three.** The second mend also pinged both bridges together, which cost every late read in a storm a third ping.
Now the primary is asked a round trip sooner, and the standby only if the primary is stale or silent. Leaving out "silent"
cost up to 0.4 s: a standby that had just been welcomed was then asked only half a second later. The slowest read of each of 60 faults,
on virtual time:

| round trip | both together: mean, max | in turn |
| --- | --- | --- |
| 2 ms | 1.46 s, 1.72 s | 1.47 s, 1.71 s |
| 300 ms | 4.72 s, 7.20 s | 4.45 s, 6.81 s |

**The limit is held on virtual time.** A test of the uplink alone would have missed the first two causes, which are in the
bridge and the download. So `testnet` runs real bridges and peers on connections in memory, under `synctest`.

**In a storm.** `fetch-storm` with 2,000 packed peers ran on three or four cores of a busy machine, in nine alternating pairs.
All had caught up in 4.4–8.4 s before and 4.1–8.7 s after, 5.9 s on average in both. Three pairs also counted, over the whole run:

| | pings | dials of bridges | moves to the standby |
| --- | --- | --- | --- |
| Before | 646–784 | 6,300–8,061 | 40–81 |
| After | 1,016–1,650 | 6,541–7,895 | 5–86 |

**A stalled download keeps one first window.** It kept all its pages and its headroom: 34 MB of heap each after a fast start, and 1.6 MB
now. Dropping every page was rejected, because a reader that is always slow would fetch a first window for each page that it takes.

**Real processes, one fault at a time.** With four networks at once under the race detector, 6 of 50 faults broke 2.5 s on two
cores, the slowest with 4.6 s, and 6 of 10 on one core. The slow peers that were traced sat on the failed bridge. A peer's waits grow
with its round trip and lag, which include the queue for the processors. One at a time, the slowest read of 30 faults took 1.8 s,
on one core too.

## A history that retention overtakes

It used to fail as `ErrUnavailable`, which names no gap and throws the rest of the range away. Going on, with the gap only in the end
marker, was rejected: a caller that stores messages as they come, and stops early, would never learn of it. So the loop gets an
`ExpiredError` at the gap, and chooses. An HTTP answer has only message lines and an end line, so it is still cut short there, and the
next request names the gap.
