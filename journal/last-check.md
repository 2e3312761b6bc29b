# The last check of 0.8.4

Releases 0.8.1 to 0.8.4 only mend bugs. This is every run of their last check, on one machine of 32 cores that ran several checks at once.
The product's code last changed at a7d8cd59. A run is of that code unless it says otherwise.

## Records of clients

A model-run tester who had written none of the code recorded Go, HTTP and TypeScript clients under faults, two or three runs at a time on five cores, and checked each record against the promises.

| run | result |
| --- | --- |
| Single faults | **Three of 112,866 deliveries took 5.01 to 5.07 s,** just after a kill. The cores were overloaded, which is the likely cause and is not proved. On quieter cores the same seed took 1.8 s. |
| Overlapping faults | **A paused client died of SIGHUP,** in the second in which the tester's shell job ended. All else held, and so did a second run. |
| Forces | **The checker crashed** on an empty channel. The same record held once that was mended. |
| Floods | **Eight of 32,245 heads seemed to be out of date, or early.** All involve one TypeScript recorder whose clock was about 5 ms ahead, and each misses by about that much. Also, 231 posts are dated up to 32 ms before their calls, which was not traced. |
| Calm; access; healing, twice; forces with erasures; stranding forces; rollbacks; retention; 280 ms round trips | Held |
| Rolling upgrades from 0.8.0 and from 0.8.3, amid faults, twice each | Held. A Go client of 0.8.0 got one `denied` for a channel that it had removed. |
| 29 rounds of power cuts, with 10,967 acknowledged posts | Held |
| A full disk, deleted text on the disks, and a restore from a following backup | Held. In a first run the backup's check was empty. |
| Stores of 0.1.0, 0.4.0, 0.5.0, 0.6.0 and 0.7.0 | Held. Two first runs failed in the tester's script. |
| A store of 0.2.0 | All messages were whole. **Six repeats of posts that 0.2.0 had deleted got `key_deleted`,** which is [a known cost](bugs/connectors-key-of-deleted-message-swallows-post.md). |

The checker caught all 25 faults that were planted in a record. These records had no lying relay, wrong clock, moderator, browser or TLS, and a load far under the target.

## The audit

All 63 scenarios were played with seed 9401 at 200 posts a second, on three to five cores each where they ask for six. The first 26 ran at 60e305e3, before the last fixes to reads, repeats and lost maps. Fifty-nine held.

| scenario | finding | afterwards |
| --- | --- | --- |
| `force-alive` | One post out of its sender's order | Not traced. [That kind of bug is open](bugs/retried-post-left-out-of-repeats.md). |
| `far` | 245 deliveries and 36 heads were late, the slowest after 6.0 s | Not traced. Alone on five cores the slowest took 3.6 s, and with 0.8.0 it took 3.7 s. |
| `two-down` | One client said `stale` 56 ms late, after it had changed bridges | Not traced. It held alone on five cores. |
| `mixed` | Three acks named a bridge that had just been frozen | [The audit's fault](bugs/audit-freeze-is-not-instant.md). It held once that was mended. |

## The testers' earlier scripts

Of 256 scripts for bugs that testers had found in 0.8.0 or before, 245 held on one or two shared cores each.

- Three show open bugs: [the overload of many shards](bugs/stress-many-shards-overload-unknown.md), [the force of an old store](bugs/aged-force-stalls-for-whole-refill.md) and [its slow start](bugs/aged-many-shards-start-slowly.md).
- `regress-far-cut-late-with-jitter` took 5.2 s, which was not traced or run again.
- `stress-picture-crowd-stalls-shard` took 15 s, and three others gave no verdict. Those four held on five cores.
- The two for crafted payloads cannot run, since their set-up needs a write-ahead log that is reused. One more now needs `--yes`, and a tester's copy with that held.

## The README's commands

In a fresh clone, on two cores and without root, `up` and the commands that it prints worked. The tests passed in 27 minutes.

## What the fixes cost

These are three runs of each release in turn, on an idle machine. The benchmarks run seats without bridges or peers.

| | 0.8.0 | 0.8.4, at 95244349 |
| --- | --- | --- |
| `BenchmarkSaveFlatOut`, saves a second | 27,900 to 31,400 | 28,500 to 32,700 |
| `BenchmarkSaveAt3000`, 99th percentile of acks | 9.7 to 13.8 ms | 10.1 to 12.2 ms |
| Both with their set-up, which now waits 2 s in a cold start | 6.1 to 6.4 s | 7.1 to 9.1 s |
| Their processor time, whose rise was not traced | 16.3 to 17.6 s | 19.2 to 22.8 s |
