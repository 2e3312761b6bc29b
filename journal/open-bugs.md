# Open bugs

Model-run testers showed nearly all of these on the real programs. The stalls and what follows them were found on release 0.8.0, whose line numbers the causes give, and have had no attempt at a fix.
Only those with a linked entry can have a test that is expected to fail, and the entry then names it. [The entries' index](bugs/README.md) has the other open bugs, most of which are lateness.

## Losses

- [copies-returning-mark-proves-nothing](bugs/copies-returning-mark-proves-nothing.md), a bridge that missed a cold start came back, and its mark proved nothing.
- [copies-larger-network-skips-added-bridge](bugs/copies-larger-network-skips-added-bridge.md), a network of over three bridges does not wait for one that was added since its snapshots.
- What is left of [N2](bugs/operator-N2-cut-off-bridges-ack-lost-posts.md), of [K5](bugs/K5.md), and of [the added bridge](bugs/seats-rollback-skips-bridge-added-since.md).
- Some copies are still deleted uncompared, by reading: `damaged-N` folders, a former seat's unapplied log, and the old copy on a bridge that a force seats.

## Crashes

- A refill holds every channel's mark, as [the comparison](bugs/channels-compare-bursts-memory.md) did.
- Slow readers and frozen subscribers take a bridge 8 to 10% past a `--memory` of 256 MiB.

## Wrong answers

- [stranded-posts-return-out-of-order](bugs/stranded-posts-return-out-of-order.md), a post that is saved again after a force can follow its sender's later one.
- [force-returned-post-escapes-deletion](bugs/force-returned-post-escapes-deletion.md), a post that is saved again after a force cannot be deleted by the ID of its ack.
- [force-cannot-know](bugs/force-cannot-know.md), what a force cannot know from the disks that are left.
- [watches-K8-restore-after-rollback-resets-too-little](bugs/watches-K8-restore-after-rollback-resets-too-little.md), restoring what an unnoticed rollback lost resets readers too little.
- [watches-head-goes-back-without-reset](bugs/watches-head-goes-back-without-reset.md), a watched head goes back without a reset if a later marker comes first.
- [grants-unbanned-read-denied-unasked](bugs/grants-unbanned-read-denied-unasked.md), a Go or HTTP peer denies history to a user whom the backend has let back in.
- The posts that are saved again can include [a failed one](bugs/force-follower-keeps-back-last-posts.md), or [a revoked user's](bugs/force-drops-post-under-later-grant.md).
- What is left of [K2](bugs/K2.md), [K3](bugs/K3.md), [K4](bugs/K4.md), [K6](bugs/K6.md), [K7](bugs/K7.md) and [N10](bugs/watch-N10-rollback-hides-unread-posts.md). A second reader named a fix to try for each.
- With only two bridges running, [a paused leader misdates posts](bugs/clocks-paused-leader-still-misdates.md).
- A TypeScript client forgets a `maybe-saved` when it restarts, so cancelling that post's repeat answers `cancelled`.
- Go denies the channel of an expired added grant without asking the backend. TypeScript gives no `stalled` while its grant has lapsed and its backend is down.

## Access and deleted text

- [dropped-issuer-revokes-at-bridge-without-map](bugs/dropped-issuer-revokes-at-bridge-without-map.md), a bridge that has missed a drop honours that issuer's revocations.
- [two-stolen-keys-misdirect-a-shard](bugs/two-stolen-keys-misdirect-a-shard.md), two stolen bridge keys can misdirect a shard.
- [slow-bridge-takes-expired-operator-grant](bugs/slow-bridge-takes-expired-operator-grant.md), a slow bridge without a quorum takes an operator's expired grant.
- [relay-lies-about-its-path](bugs/relay-lies-about-its-path.md), a relay that lies about its path hides depth and cycles.
- [lead-status-disarms-old-folder-guard](bugs/lead-status-disarms-old-folder-guard.md), after `status`, an old list of issuers drops a colleague's without `--yes`.
- [restore-trace-misses-first-copy-of-retry](bugs/restore-trace-misses-first-copy-of-retry.md), an expired deletion does not cover the first copy of a retried post.
- A bridge with an old map [denies a link that is open](bugs/bans-stale-bridge-denies-an-open-link.md), a dropped issuer's ban can [last through a forgetful holder](bugs/bans-dropped-issuer-lasts-through-forgetful-holder.md), and [read-only notes confirm a drop](bugs/bans-read-only-notes-confirm-a-drop.md).
- What is left of [K13](bugs/K13.md) on a bridge that runs: behind a backup's copy to another disk, on a full or refilling bridge, in a very large `damaged-N` folder, and in a spare's damaged table.

## Stalls

- `network replace` [waits for five minutes beside a holder of 0.8.1](bugs/bans-replace-waits-beside-old-holders.md).
- `access-namesake-gets-running-bridges-seats`: After a clash of names, any change gives a running bridge's seats to its namesake, and one fault then stalls the shard.
  Cause: internal/cli/operate/holders.go:38. Bridges report their holders by name, under their own map. The folder's merged map has already given those names to the earlier additions. So `InForce` takes the namesakes for the holders, and `Preview` signs their keys into `seats/N`. Feeds and sends go by those seats.
- `apps-stuck-scout-holds-other-channels`: One channel's unusable cursor keeps its shard's other channels stalled after the shard is back.
  Cause: `Stall.pick` (internal/peer/reading/stall.go:48) asks for only one channel of each home, always the first. The others wait until that scout is placed or denied. The home answers this cursor with "unavailable" for ever (internal/home/group/reads.go:205), which the peer cannot tell from a shard that is still down.
- `disks-damaged-folder-blocks-own-refill`: A bridge whose messages take half of its usable disk never refills after damage.
  Cause: The two wait for each other. `looksWhole` (`internal/home/group/aside.go:47`) lets the folder go only once every seat here is cleared. `accept` (`group/snapshot.go:222`) ends the refill for lack of the room that the folder holds. By reading, retention does not help, since a purge writes zeros and the folder never shrinks. Three bridges cannot heal it either.
- `operator-healing-reseats-bridge-being-replaced`: Healing gives seats back to a bridge that `network replace` is about to retire.
  Cause: `moveAll` (`internal/cli/operate/edits.go`) uses `Apply` and not `ByHand`, so nothing marks the old bridge as leaving (`internal/home/healer/survey.go:32`). `awaitDeletion` (`replace.go`) then waits up to 5 minutes for copies that are in use again.
- `phones-busy-channel-hides-deaf-bridge`: Live messages of over 8 KiB hide a deaf bridge, so `history` hangs for 34 s.
  Cause: a bridge cuts its writes into WebSocket messages of 8 KiB. `Link.arrive` sets `flowedAt` whenever a message ends inside a frame (`sdk/js/src/connection/link.ts:179`), even if the rest comes at once. The watchdog counts an ignored ping's second only from `flowedAt` (`watchdog.ts:54`), so it never runs out. `reading/history.ts:120` takes the same for the request's progress.
- `reports-gateway-frame-limit-jams-client`: Behind a gateway with a 64 KiB frame limit, one large post jams a TypeScript client.
  Cause: `Link.send` (`sdk/js/src/connection/link.ts:119`) sends each frame as one WebSocket message, and the close code is ignored. The bridge cuts its own writes into 8 KiB, so the other direction works.
- `reports-healing-strands-browsers`: Healing moves seats to bridges without a WebSocket URL, and one drain then cuts browsers off.
  Cause: `placement.Bridge` (`internal/home/placement/fleet.go:35`) does not know of URLs, so `best` (`plan.go:185`) ignores them. The client leaves a shard only if it is full or has no URL at all (`sdk/js/src/connection/dialler.ts:86`).
- `reports-next-server-never-connects`: In a Next.js 15 production build, the client never connects from the server.
  Cause: sdk/js/src/index-node.ts:3 imports `ws`, which tries to load the optional `bufferutil`. By those reports, the bundler puts an empty module in its place, so larger frames throw.
- `reports-node-far-dual-stack-never-connects`: Under Node, a client with only IPv4 never reaches bridges that have both families and are over 250 ms away.
  Cause: sdk/js/src/index-node.ts:9 leaves the choice of address to Node, which gives each but the last 250 ms and then *abandons* it. The IPv4 attempt is dropped just before its answer, and IPv6 has no route.
- `seats-half-copy-counts-against-spare`: A spare that restarts in mid-copy is never chosen again, since its own half copy takes the room.
  Cause: The restart ends the move. `hasRoom` (`internal/home/placement/plan.go:224`) then wants free space for the whole shard and a quarter, whatever the bridge has of it. The half copy is never deleted either, since that needs three cleared holders (`internal/home/group/leftovers.go:58`). So any spare with under 2.25 times the shard's size can get stuck.
- `seats-healing-picks-unmovable-seat`: Beside a full disk, healing picks a seat that cannot move, and the shard refuses posts for good.
  Cause: `internal/home/healer/survey.go:113` calls a seat movable if the other two holders are cleared. The leader works on it only if the third also keeps up (`internal/home/replica/reseat.go:95`), which a full one does not. `Plan` takes full bridges in the map's order, so it never reaches the seat that could move.
- `seats-healing-undoes-hand-move`: Healing moves a seat that the operator has placed by hand.
  Cause: `Left` has two jobs: it pins a seat, and it names the bridge that gets no seats. When that bridge is given another seat of the shard, `internal/cli/operate/edits.go:82` clears the entry to lift the second, and so lifts the first too.
- `seats-mostly-frozen-holder-keeps-seat`: A holder that is frozen nearly all the time never loses its seat.
  Cause: `timeVacancy` in `internal/home/healer/survey.go` counts only the time for which a seat is vacant. A silent seat is vacated after 30 s on end (`internal/home/replica/reseat.go:116`), so the first 30 s of each silence count as time up.
- `seats-stuck-copy-blocks-healing`: Healing never gives up a newcomer whose copy is stuck.
  Cause: `Copying` only means that a transfer's link is open (`internal/home/group/holders.go:126`), and not that anything is stored. `internal/home/healer/decide.go:42` starts the 30 s again whenever it is set.
- `seats-unreachable-holder-never-vacated`: A holder that no bridge can reach keeps its seat, and the next restart stalls the shard.
  Cause: The follower's pre-votes still arrive on the link that it dialled. `hear` (`internal/home/replica/traffic.go:76`) takes any envelope for life, so `reseat.go:116` never sees 30 s of silence. `refuses` (`internal/home/group/links.go:122`) is false while that link is open.
- `watch-deletion-stalls-reads`: Deletions during a read stop a catch-up for 30 s, and fail a TypeScript history call.
  Cause: `sendPage` charges the reader's credit with the page's bytes (`internal/bridge/history/answer.go:150`). `eraseHeard` shrinks the page after that (`answer.go:48`, `deletions.go:70`). The client gives back only the bytes that it got. Once the erased bytes exceed its window, which can be 256 KiB, each side waits for the other until `creditTime`.

## Other promises

- [A reused key with a lost attempt](bugs/reused-key-holds-later-posts.md) holds a TypeScript sender's later posts for 15 s.
- `access-cut-certificate-is-served`: A renewal that is cut inside a BEGIN line replaces the good certificate, and clients cannot connect.
  Cause: internal/cli/netcli/certificate.go:70 finds a cut by counting whole BEGIN lines, so it misses one that is itself cut.
- `aged-retention-misses-five-minutes`: Turning retention on leaves expired text on the disks for over 5 minutes.
  Cause: the sweep looks up and deletes each message and its send key singly, 256 at a time (`internal/home/store/sweep.go:12`, `:99`, `:107`), although whole periods have expired.
- `clients-export-blames-resumed-shard`: An export into a pager fails, and blames a shard that has long been back.
  Cause: the 30 s for a stalled shard run on a timer (`internal/cli/export.go:98`). Only `EventResumed` stops it, and the loop that would take that event is blocked on the output.
- `leads-requested-move-blocks-backups`: A bridge that copies a shard for `network move` refuses to back up its other shards.
  Cause: `Backup` (`internal/home/group/backup.go:24`) waits for every shard in `Status`. That includes a learner which the map names (`host.go:275`), though not one which healing chose.
- `manual-restart-ends-slow-mode`: Restarting one bridge ends every user's wait in slow mode.
  Cause: internal/home/admit/rates.go:66. The waits are only in memory. A follower learns them from the posts that it applies (line 154), so one that restarts knows none from before.
- `manual-revoke-chases-its-own-clock`: Beside a stalled shard, `shardline revoke` takes 30 s, and voids grants issued after it began.
  Cause: internal/cli/operate/revoke.go:30 takes `spent` once, before an attempt. The attempt asks the running bridges again every 400 ms, and each answer has that bridge's present time (internal/bridge/revoke.go:63). After a second, that passes for a backend's fast clock. The command signs a later revocation, and the 12 s begin again.
- `phones-many-subscriptions-hold-picture`: With 2,000 subscriptions, a post of 10 KB waits 9 s after each connection.
  Cause: the `Join` and the `Read`, about 200 KB, leave ahead of the `Welcome`. `Link.send` puts a ping behind large writes only once it is welcomed (`sdk/js/src/connection/link.ts:120`), and nothing makes that up. So `Upload.room` takes those bytes for still waiting, and is below zero (`upload.ts:68`). A post of over about 6 KB gets no turn until some later frame brings a ping. On a far, quiet link that is the keep-alive, after 8 s.
- `regress-far-cut-late-with-jitter`: After a route grows to 270–290 ms, cutting one bridge off makes deliveries miss 5 s.
- `reports-nginx-recipe-refuses-post`: Behind the documented nginx recipe, a page's `POST /v1/events` is refused as foreign.
  Cause: browsers send `Origin` with every `POST`. nginx passes it on and rewrites `Host`, so they differ at internal/cli/httpapi/server.go:102.
- `reports-partial-webcrypto-cannot-open`: With a `crypto.subtle` that lacks Ed25519, the client cannot open, though it ships its own.
  Cause: `chooseSignatures` (sdk/js/src/primitives.ts:54) asks only whether `crypto.subtle` exists.
- `reports-polyfill-cannot-resume`: With `event-source-polyfill`, a stream ends for good at its first reconnection.
  Cause: internal/cli/httpapi/events.go:12 does not list the parameter, and line 111 reads only the header.
- `stress-many-shards-overload-unknown`: With 128 shards on three bridges, an overload ends a quarter of all sends unknown.
  Cause: by reading, admission is for each shard, though all share a disk and a processor. Each log takes 2 MiB in calm, and never under 256 KiB (internal/home/admit/budget.go:16, 41). Each queue takes 16 MiB. So 128 logs hold 32 to 256 MiB, not the half second of docs/overload.md, and answers come after senders have given up.

## Old stores

- `aged-force-stalls-for-whole-refill`: After a force, a shard stays down until all of its history has been copied.
  Cause: the survivor first reads all of its copy twice (`internal/home/group/survivor.go:70`, `:84`), which took 21 of the 99 s. The second seat then discards its equal copy
- `aged-many-shards-start-slowly`: 128 shards on three bridges make 79,000 files a month, and a replaced bridge then starts and stops slowly.
  Cause: every shard and period of 70 minutes has tables of its own, however small (`internal/home/store/keys.go:92`, `store.go:143`). After a refill one memtable spans thousands of them.
- `aged-refill-crawls`: A refill's time grows with the square of a store's age.
  Cause: each page calls `stretchesFrom` (`internal/home/store/stretch.go:51`), which steps back from the channel's newest period (line 31). A year has 7,500 periods, and a refill reads

## Leads

None of these has a script.

- A crash just after a store from before 0.8.0 opens can make the bridge forget that its map was lost.
- A force does not say what its survivor has expired. A seat that dies before its leader has compared with it can be replaced.
- Near 4,096 shards, `force all` can still overflow the map, and `revoke` passes the decoder's limit.
- A backup that lacks `revocations.1` should restore without a word.
- Healing ignores low disks when it decides which seat can move, and can keep a spare reserved for a leader that is cut off from it.
- A wide stream that resumes across an expiry reports `seq: 0` in its cursors. One whose `after` lies in the future may skip messages.
- While an earlier handler runs, TypeScript's `subscribe` is ready before its place is stored. The notifier example ignores `reset` and `expired`.
- A force does not check its survivor's free disk before it stops a running shard. Just after a rolled-back bridge returns, its preview knows of no second history.
- A force does not ask for the posts of holders that the cut-off side gains by healing. A stolen key that says it has posts to hand in keeps `network remove` from retiring it.
- Seen once: a folder of a lost history in one seat put both sound seats in doubt, and emptying it ended that doubt.
- Hung notes block the storing of later bans in the data folder too. After a clock's leap, a readmitted user gets no relays for as long as the leap.
- After a force, the chat page may keep deleted text in a closed channel. A watch forgets a confirmed marker that is ahead of its head.
- Refusals for a rate or a full disk vouch by a committed time that does not move in a quiet shard.
- `erase` and `revoke` take any refused permission for a read-only folder, and only warn.
- In a 34-minute run of commands, healing, erasures and retention, one bridge's memory grew from 177 to 211 MB in the last 14 minutes. Nothing panicked.
- The simulator's `mixed` with seed 3, 160 peers and 2 ms is late by a sender that was away (6.8 s).
- Seen once: erasing 265,000 posts of 100 bytes took 134 MiB of disk, and posts were still refused 40 s later. A TypeScript deletion may wait behind a post that a low disk refuses.
