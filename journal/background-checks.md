# Checking a year's store in a day

> **Not in.** This pacing belongs to [the unreleased work](unreleased-work.md), and is not in the product yet.

**The problem.** The checksums and the audit each read 1 MiB a second, so a year's store took 6 to 17 days, by arithmetic. Damage that lies unseen for that long has time to meet damage on a second seat.

**The pace** now follows the store's size, so that a pass takes 16 hours. That is 19 MB a second for a tebibyte, where one core audits about 160.
While work waits 10 ms for a processor, or a write of a log has lately taken 100 ms, both checks fall back to the old rate.
Reading as fast as spare capacity allows was the other option. It finds the disk's limit only by delaying posts, and nobody needs a pass sooner than in a day.

**Send keys.** A faster pace alone would have exposed a cost that the pace did not count. The audit looked keys up 262,144 at a time, in order, and each such turn read the whole index.
With hundreds of millions of messages that is a block of 32 KB for each message.

| option | verdict |
| --- | --- |
| Larger turns | Memory would grow with the store. |
| Check a part of the keys in each pass | A lost key would stay lost for weeks. |
| For each period, add up a hash of every key that the records call for, and subtract the index's in one reading | Chosen. Only a period whose sum is not zero has its keys looked up, as the newest usually does. |

`BenchmarkAudit` in `internal/home/store`, one run each, in µs a message:

| messages | lookups | sums |
| --- | --- | --- |
| 1,000,000 | 1.53 | 0.93 |
| 16,000,000 | 2.58 | 0.79 |

**Not measured.** No real store of a year was checked for a day. The pace is tested on virtual time, and both stores above fit in the page cache. A bridge that is busy for over a third of the day takes longer than a day.
