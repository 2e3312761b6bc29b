# The last sweep of 0.11.0

A model-run tester who had written none of the code ran these checks. They found no new loss or wrong answer.
The runs at ec2eb243 shared 17 cores with other work, at a load of 130 to 280. Those at b856d1da had two to four cores of their own, and shared the disk.

## The testers' earlier scripts

All 265 were started at ec2eb243, 26 at a time. **238 held unchanged, 7 showed their bug and 20 gave no verdict.**
The 21 that concern tails, exports, expiry, resuming and publishing a map were run again at b856d1da, and held.
After a last change to how a leader hands over, `stress-lossy-bridge-delays-posts`, `reports-mtu-deaf-leader-keeps-shard` and the copy of `disks-mend-drops-neighbour-table` held at 1bff2b18.
These are the 27 that did not hold at first.

### Six that have not passed

| script | result |
| --- | --- |
| `clients-retention-resets-to-start` | **It shows again.** A reader that had lost one message of six is reset to the start, and the five sound ones have expired. The fix was taken out on purpose, and [its entry](bugs/clients-retention-resets-to-start.md) still said "fixed". It now says that this is a limit. |
| `aged-many-shards-start-slowly` | It shows [an open bug](bugs/aged-many-shards-start-slowly.md): 23 s to start, with 14,726 files. |
| `stress-many-shards-overload-unknown` | Its bridges did not start in time at ec2eb243. At b856d1da it shows [a bug that is partly fixed](bugs/stress-many-shards-overload-unknown.md): 14,445 sends were saved, 73,689 refused and 42,585 unknown. |
| `aged-force-stalls-for-whole-refill` | The tester stopped it, since it had taken 6 GB of disk. [Its bug is open](bugs/aged-force-stalls-for-whole-refill.md). |
| `disks-payload-forges-erasure`, `disks-payload-crashes-every-start` | They cannot run, as with 0.8.4, since they need a write-ahead log that is reused. The two `forgery_test.go` of the store and of `rawfile` cover them. |

### Outdated by a change

Each held at ec2eb243 as a copy with only this difference.

| script | the copy |
| --- | --- |
| `operator-N2-cut-off-bridges-ack-lost-posts` | The original shows, since stranded posts no longer return by themselves. The copy demands that `network check` fails, and runs `network recover`. All three posts are then there. |
| `disks-damaged-folder-keeps-retried-text` | It lets `network check` fail for the stranded post. |
| `apps-cut-history-hides-gap` | It expects the reset to the channel's start, and checks every `seq`. In the first run the peer did not start again in 30 s, which was not traced. |
| `access-old-folder-drop-does-nothing` | It adds the `--yes` that the command asks for. |
| `access-revoked-backup-keeps-deleted-text` | Its own backup client names its release. |
| `operator-restore-wipes-sound-shards` | It reads the pages to which the steps have moved. |
| `disks-mend-drops-neighbour-table` | It waits 200 s for the first seat to lead, where it waited 40 and 60. A seat that has lost the lead twice is now kept from it for a minute or more. |
| Three of `record-ts-*`, `phones-silent-name-server`, `reports-firefox-slow-to-reconnect`, `reports-node-far-dual-stack-never-connects` | They pass `trustedNetwork: true` for their `ws://` URLs. |

### Short of processor time

Starvation is the likely cause of each first result. It is inferred from the second.

| script | at first | again |
| --- | --- | --- |
| `delivery-down-shards-hold-up-tails` | A tail was 28 s late. | 0.57 s, with priority on three cores. 0.22 s at b856d1da. |
| `stress-frozen-subscribers-burst-memory` | 299 MiB, with `--memory 256MiB` | 274 MiB, with priority on three cores. The script allows 294. |
| `stress-lossy-bridge-delays-posts` | A delivery took 20 s. | 2.7 s at b856d1da |
| `stress-drain-starts-refusals` | 61 of 5,585 sends were refused. | None of 3,193 at b856d1da |
| `manual-removed-limits-fill-the-map` | The bridges did not answer in 5 s. | It held at b856d1da. |
| `watch-far-bridge-old-first-head` | Four runs gave no verdict. Its proxy searches `/proc` at each dial, and passes nothing on meanwhile. | A copy that searches in another thread held, in 55 rounds. |
| `review-lost-syn-ack-freezes-bridge` | It did not make its 950,000 writes in 245 s, nor on two cores at b856d1da. | A copy that allows 400 s made them, and held. |
| `stress-feeds-move-without-end` | Its 300,000 posts and watches were not set up in 120 s. **Nor were they on four cores at b856d1da, which was not traced.** | A copy that reports its progress was set up in 31 to 39 s, four times. The one that was played to its end held. So did the original, in a third run. No feed moved in either. |

## The harnesses

The record's TypeScript devices crashed in a first run, since the harness is older than `trustedNetwork`. These are of a copy that passes it, with `--rate 0.3 --crowd 2`. All but the last are at ec2eb243.

| run | seed | result |
| --- | --- | --- |
| 32 rounds of power cuts, with 11,861 acknowledged posts and 2,371 deletions | 73011 | Held |
| Calm | 73012 | Held |
| Forces and restores beside healing | 73013 | **No verdict.** Healing moved a seat off the bridge that the harness had chosen as survivor. The force was rightly refused, and the shards stayed down. |
| Lapsing grants under retention | 73014 | Held |
| Forces and restores, with revocations and erasures | 73016 | **One answer of 4,401 was called of the wrong epoch.** That is the checker's fault. The answer equals the final history. Its reset went back further than it had to, and the checker weighed that hint like an error when it chose the epoch. All else held. |
| Healing and vacant seats, with revocations and erasures | 73017 | Held |
| Single faults | 73015 | **Four of 110,690 deliveries were late, by up to 0.92 s, and two of 10,492 reads, by up to 0.88 s.** Those that the checker printed fell in one cut of a bridge from its clients. |
| The same on four cores of its own, at b856d1da | 73015 | Held. The slowest of 118,222 deliveries took 2.3 s. |

The checker caught all 47 kinds of planted fault, in the four records of seeds 73012, 73014, 73016 and 73017.

## Upgrades

Each release's own `up` ran three bridges and two shards. It saved 120 posts, deleted six and wrote state if it could, and changed a limit in the map. Its own TypeScript client left 30 messages and five unsent posts in a `FileStorage`.
The new release then opened those folders. It had to give the same history, state, limit and device key, answer each repeat with the first ID, resume a stream, and send the five posts once and in order.

All twelve opened whole, at ec2eb243 and again at b856d1da: 356f9af, 91b5d49, e647d5e, 73bdb78, f514bc4, 68a5d0a, a4224d56, 8bc00253, 9c4b2a39, ef78f90f, 265ea11b and a5f5841e.

- Repeats of the posts that 0.2.0 and 0.3.0 had deleted got `key_deleted`, which is [a known cost](bugs/connectors-key-of-deleted-message-swallows-post.md).
- The first run from 0.1.0 failed, since the tester had not called `claim` as the changelog says.
- These were small stores, and all bridges were stopped cleanly and together.

## Fuzzing

Twenty targets ran for 65 s each on two workers, at 60da22fa or b673cc48.

| targets | inputs |
| --- | --- |
| TLS records; tokens | 63,807; 670,853 |
| New: the import file | 26,720 |
| New: a map's text; any signed fact | 113,476; 35,699 |
| New: PROXY headers; `X-Forwarded-For` | 429,337; 301,881 |
| New: writes of state; footprints; files of stranded posts; phones' cursors | 1,324,017; 639,299; 367,582; 631,227 |
| Eight older ones, for frames, runs, entries, packets, bookmarks and queries | 83,397 to 732,311 |

**The twentieth, the store's `FuzzValues`, failed after 4 s.** `decodeChannel` accepts a tally of zeros, which `encode` leaves out. Both mean the same, and no bridge writes the first, so neither the code nor the test was changed.
A copy of the test that allows it ran 359,650 inputs at b856d1da without a failure. The TypeScript client's parsers were not fuzzed.

## Installing

At fa819f9f, outside the checkout, the manual's first programs posted and read through each of these:

- The TypeScript client from `npm pack`, and from a `git+file://` URL
- The Go package and `go install`, from a zip of the module that a local folder served as a proxy
- The Go package with `replace`, as the manual gives it

## The README's commands

These ran in a fresh clone of 6324d73c, on two cores, as a new user without root and with empty caches.

| command | result |
| --- | --- |
| `go run ./cmd/shardline up` | Up after 138 s, with the download of its modules. `send`, `history`, `status` and the page worked, and Ctrl-C left no process. |
| `go test ./...` | All 90 packages passed, in 338 s. |

## A newcomer

Another model-run tester had only the README and the manual of afa3df9b. It followed the tutorial, the set-up on loopback, both kinds of backup and restore, and the runbooks for a dead bridge, a replacement, two bridges down, a force, stranded posts, a lost disk and a rollback.
It finished them all, but two commands failed as printed, and it had to guess how to restart a practice bridge. Those and four smaller gaps are now in the manual, which nobody has followed since.
It did not try systemd, browsers, proxies, timed healing, full disks, overload or keys. For 7 s after a `rebalance`, `status` called a full shard's seat vacant. That was not traced.
