# The sweep of 0.11.2

A model-run tester who had written none of the code ran these checks, in 45 minutes, on four cores that a full CI also used, with priority.
[The last sweep](the-last-sweep.md) has those of 0.11.0.

## Upgrades

**All fourteen releases opened whole at 83319b9e:** 356f9af, 91b5d49, e647d5e, 73bdb78, f514bc4, 68a5d0a, a4224d56, 8bc00253, 9c4b2a39, ef78f90f, 265ea11b, a5f5841e, 8e133e05 and 9c078b88.

Each ran three bridges and two shards, saved 120 posts and changed a limit in the map. From 0.2.0 on it deleted six posts, and from 0.9.0 on it wrote state and left five posts in a Go outbox.
Its TypeScript client left 30 messages and five unsent posts in a `FileStorage`.

The upgrade followed the changelog. Before 0.8.0, all bridges were stopped together. From 0.8.0 on, a following backup went first, and then one bridge at a time, while an old peer posted.
The new release had to give the same history, state, limit and TypeScript device key, answer each repeat with the first ID, resume a stream, and send the unsent posts once and in order.

- Repeats of the posts that 0.2.0 and 0.3.0 had deleted got `key_deleted`, which is [a known cost](bugs/connectors-key-of-deleted-message-swallows-post.md).
- The steps did not say how to turn healing on again, nor that a parser of the HTTP stream of state must accept an id without an event. Both are now there.
- The stores were small, and had no retention, erasure or earlier force. No gateway was upgraded.

## Installing

The manual's first programs posted and read through each of these:

- The TypeScript client from `npm pack` (c649a56f), and from a `git+file://` URL (83319b9e)
- The Go package and `go install`, from a zip of the module that a local folder served as a proxy (c649a56f)
- The Go package with `replace`, as the manual gives it (c649a56f)

## The manual

These ran at c649a56f or 83319b9e, on loopback: the README's `up`, the tutorial, the set-up, its steps for browsers as far as `network check`, both kinds of backup with a restore from each, and the runbooks for a dead bridge, a force and stranded posts.
A force from a survivor that had missed eight posts left them out, and `network recover` brought all eight back.

**One step failed as printed.** On the manual's own practice network of four bridges, two dead bridges stall only one shard. After the force, `network remove b2` was refused, since b2 still had a seat in another shard.
The runbook now says to run `network replace` in that case, which worked.

The tester did not try `go test ./...`, the release archives, systemd, nginx or a browser.

## The audit

These ran at 68604a6c with seed 112407. A scenario needs six cores, and the tester's own `go vet` shared the four with the CI.

**`rollbacks` failed, and was not run again.** It took 11 minutes in place of at most four, and deliveries were up to 6 min 53 s late.

- Eight checks failed whose printed examples are all of lateness or failed calls: `answered`, `available`, `on-time`, `online`, `signals`, `state`, `status` and `watch`. Starvation is the likely cause, but no calm run shows that.
- **`sender-order` failed 12 times.** In the record, every post that ended behind a later one had first been saved in order, and was then lost in a rollback. In the printed examples, the audit had stopped waiting for a phone after 40 s, and sent the post again after the rollback. So this looks like the audit's own repeat, and not a fault of the product.
- No check of loss, repeats, history or resets failed, in 20,494 posts, 625,694 deliveries and 882 resets.

The tester stopped `gateways-rolled-back` soon after its start, since the cores were still starved.

`quick` and `force-alive` held with `--rate 40`, a fifth of the usual load, in 608 and 3,113 posts. No other scenario ran.

## Later changes

The store, the roster and `network recover` changed between these runs and 634ff18b. A second upgrade from 0.9.0, 0.11.0 and 0.11.1 was begun there, but the tester's time ran out before it had a verdict.
It was run again at e09435d5, which has the release's last change to the product, and all three opened whole.

## The audit again

The developer ran these at e09435d5, with the same seed, on six to eight cores each. `quick` and `force-alive` held at their full load.

**`rollbacks` and `gateways-rolled-back` failed in three runs each, by their time limits alone.** Between 16,806 and 43,735 deliveries a run were late, and so were some watched heads and answers. `sender-order` did not fail again, and nor did any other check.
Every printed late delivery had a TypeScript client at one end, and some came before any fault. The last runs had their files in memory and a mostly idle machine, so the disk is not the whole cause.
0.11.1 failed `rollbacks` in the same way, with 39,827 late. That is [an open bug](bugs/late-after-a-force-on-busy-cores.md). The other scenarios were not run.

## The testers' earlier scripts

The 262 from before 0.9.0, but for the three of aged stores, ran at 1cfd2b8b, eight at a time on five cores and mostly beside a CI. **232 held, 7 showed their bug and 23 gave no verdict.**

- Six of those 30 held when they were run again at 064f3e2e: `disks-damaged-folder-blocks-own-refill`, `record-far-bridge-cut-late`, `stress-lossy-bridge-delays-posts`, `stress-malloc-arenas-pass-memory` and the two of spares.
- Three show open bugs: [frozen subscribers](bugs/frozen-subscribers-fill-kernel-buffers.md), with peaks of up to 363 MiB under `--memory 256MiB` on starved cores, [resets under retention](bugs/clients-retention-resets-to-start.md) and [Chromium's delay](bugs/typescript-chromium-slow-to-reconnect.md).
- 18 [had not passed at first with 0.11.0 either](the-last-sweep.md#the-testers-earlier-scripts). Their copies were not run this time, so they have not passed.
- These gave no verdict, and that was not traced: `reports-dials-jam-shared-link`, `aged-retention-misses-five-minutes`, `reports-next-server-never-connects`.

Of the 90 that were written for 0.9.0, nine of recovery held at a1d0e27a, and five of the clients and apps at 064f3e2e. Four more ran out of time on starved cores, and the rest had not been run when this was written.

## Fuzzing

All 31 targets ran for 40 s each at 65e67581. Only `FuzzValues` failed, [as it had before](bugs/empty-tally-is-read.md), and it passes now. Six new targets ran for 30 s each, with 52,166 to 773,437 inputs, and found nothing.
They cover the notes of writes, the file of erased posts, the index's rows, trails, WebSocket addresses and the note of stops. TypeScript has two new seeded tests, for writes to state and their stored order.
