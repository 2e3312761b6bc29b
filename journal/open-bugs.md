# Open bugs

Model-run testers showed each of these on the real programs, nearly all on release 0.8.0, whose line numbers the causes give. Most have not been run again since, or had any attempt at a fix.
Only those with a linked entry can have a test that is expected to fail, and the entry then names it. [The entries' index](bugs/README.md) has the other open bugs, most of which are lateness.

## Losses

- [leads-healing-deletes-copy-from-before-force](bugs/leads-healing-deletes-copy-from-before-force.md): Evening out seats deletes the only copy of what a force lost.
  Cause: A learner empties data of an earlier epoch at the leader's first receipt (`internal/home/replica/learner.go:69`). `internal/home/group/leftovers.go` keeps the same data as perhaps the only copy. The planner does not know of it, and prefers the bridge with the fewest seats, which is this one.
- [operator-N2-cut-off-bridges-ack-lost-posts](bugs/operator-N2-cut-off-bridges-ack-lost-posts.md): N2: bridges that a force unseated go on acknowledging posts, which are then lost without a choice.
  Cause: The old pair needs nobody's word to go on in its epoch. When the maps merge, only a second force makes the shard contested (`internal/proto/netmap/build.go:172`). b1 and b2 know that they committed past the survivor's log, and nothing uses that.
- [operator-restored-copy-acks-unwritten-posts](bugs/operator-restored-copy-acks-unwritten-posts.md): A bridge restored from a backup that a rollback left ahead acknowledges posts that it never writes.
  Cause: The copy has applied up to entry 63 of an old term, and the shard's log is shorter, in a later term. The roll call (`internal/home/replica/tally.go:26`) never compares the seat's own applied entry with the others' logs. By reading, Raft then answers every append below its commit index as held, and the leader counts that.
- `seats-rollback-skips-bridge-added-since`: Hosts that go back to before a bridge was added ignore its mark, and use numbers again.
  Cause: A cold start polls only the bridges in the seat's own map, which has gone back too. With none, `internal/home/replica/coldstart.go:149` goes on at once, ahead of the fourth's next dial. The newer map then arrives, but a cleared seat does not poll again.

## Crashes

- [channels-compare-bursts-memory](bugs/channels-compare-bursts-memory.md): With many channels, one restart takes all three bridges over their memory at once.
  Cause: a comparison holds every channel's mark several times, outside the budget (`internal/home/store/compare.go:18`, `:46`, `view.go:142`). Being asked makes the other two compare as well (`internal/home/group/compare.go:212`).

## Wrong answers

- `apps-behind-overtakes-denial-in-flight`: A send with `Behind` still overtakes a denied send, if that one was in flight.
  Cause: `Pending.admit` (send.go:110) looks at the earlier send only once, at the call, and lets B in if A is open. From then on the outbox must tie them. It does so for refused and unknown sends. But a denial goes to `home.settle` (internal/peer/outbox/home.go:246), which ends that one send alone. B becomes the head of its lane, and is tried again with nothing ahead of it.
- `apps-cut-history-hides-gap`: A history that is cut short and asked for again never tells of the gap at its start.
  Cause: `expired_through` is only in the end line. The fix for the same loss of `reset` added a header for that alone (internal/cli/httpapi/messages.go:93). The command never reads that header: `apiclient.History` keeps only the body, and `noteEnd` runs only after a whole answer (internal/cli/history.go:45).
- `clients-behind-misses-refusal-across-channels`: `Behind` misses a refusal in a pipeline that posts to two channels.
  Cause: `unfinished` (`send.go:84`) stops at the nearest open send, and `admit` then leaves the tie to the outbox. That ties only the sends of one channel. In a running pipeline the previous send is always open, so no refusal behind it is ever seen. This is not the cause of `apps-behind-overtakes-denial-in-flight`, whose fix would leave it.
- `clients-key-reused-yet-saved`: A post that failed with `key_reused` is saved afterwards, behind later posts.
  Cause: the first attempt waits in the link, and its repeat through the standby gets `key_reused`. The client takes that to hold for the open attempt too, and sets no barrier (`sdk/js/src/sending/home.ts:425`). But that attempt lives 15 s, and retention frees the key meanwhile (`internal/home/apply/judge.go:127`).
- `clients-retention-resets-to-start`: After a rollback that lost one message, retention turns a reader's `reset` into one to the channel's start.
  Cause: `finder.count` (`internal/home/store/read.go:237`) returns 0 if the fork lies among removed messages. The sweep keeps each channel's last ID of an epoch for just this case, but not its last ID before a gap.
- `clients-stream-on-stale-peer-never-told`: A subscription that opens on a stale peer is never told, even when its own shard stalls.
  Cause: `driver.start` (`subscriptiondriver.go:34`) asks only for changes of state, and `review` (`internal/peer/peer.go`) sees none from stale to stale. A watch starts from `Connected` and compares (`watch.go:154`).
- `clients-watched-head-cursor-lacks-ends`: A watched head's cursor lacks `Ends`, so a restore resets its Go reader to the channel's start.
  Cause: `watchEventOf` (`watch.go:169`) leaves `Head.ends` empty, where `Heads` fills it.
- `clients-woken-peer-cannot-repeat-deleted-post`: A Go peer that posts as it wakes from a pause cannot repeat that post once it is deleted.
  Cause: by reading, the beats that waited out the pause set network time back (`setClock`, `internal/peer/uplink/watch.go:298`). A first attempt in that moment dates its salt by it, and keeps that salt (`internal/peer/outbox/home.go:165`). `Record.Held` looks only 45 s around the message's time.
- `clocks-device-step-hides-stalled-posts`: A step of a device's clock makes a TypeScript subscription to a stalled channel miss posts.
  Cause: `takeSpan` (sdk/js/src/reading/subscriptions.ts:353) fixes the start by `networkMs()`, which is `Date.now()` plus the last beat's offset. So the start lies an hour ahead, and the first read that is answered begins at the channel's head.
- `clocks-force-invents-deletions-of-expired`: A force from a `damaged-N` folder saves deletions by "operator" for posts that had only expired.
  Cause: `reconcile` (internal/home/store/reconcile.go:74) turns each overwritten record into an erased one. `addUndeleted` (harvest.go:226) takes an erased record for a deleted one unless it lies before the `expired` cursor. Former seats and spares note that cursor, but the purge of a damaged folder does not. The force then saves the deletions that seem owed.
- `clocks-history-since-goes-by-device`: `history --since 10m` goes by the device's clock, and leaves posts out without a word.
  Cause: `resolveAge` (internal/cli/history.go:55) subtracts the age from `time.Now()`, though the peer knows network time.
- `clocks-one-clock-sets-time-beside-vacant-seat`: Beside a vacant seat, one bridge's wrong clock dates all posts and judges grants.
  Cause: When two seats' clocks differ, `agreed` (internal/home/replica/walls.go:89) vouches for neither, and time goes on by the leader's monotonic clock. `overrule` (outsideclocks.go:39) asks other bridges only about a time that is vouched for. The follower, whose time was right, takes the leader's.
- `leads-force-all-passes-its-guard`: `force all` forces running shards, if the folder's map is ahead of the bridges'.
  Cause: `Stalled` (`internal/cli/operate/survivors.go:155`) uses `Unready`, which fails any bridge whose map differs from the folder's. So every shard looks stalled, and `parseShards` (`internal/cli/netcli/force.go:116`) lets that pass.
- `leads-returning-watcher-keeps-lost-id`: A watcher that was offline during a force keeps a head whose ID no longer exists.
  Cause: A returning watcher sends only its head's stamp, and `begin` (`internal/bridge/roster/watches.go:145`) takes an equal stamp for an equal head. A force keeps the stamp of a post that marks show to be committed.
- `manual-grant-on-full-disk-succeeds`: `shardline grant > FILE` reports success on a full disk, and leaves an empty file.
  Cause: internal/cli/netcli/grant.go:54 drops the error of `fmt.Println`.
- `operator-old-backup-changes-counts`: Restoring a backup from before the upgrade gives the same `seq` another count of posts.
  Cause: `keptNonPosts` (`internal/home/store/tally.go:154`) counts a deletion as a post if it lies before the store's last cutoff. The backup has an earlier cutoff than the network had at its upgrade, and the force drops the entries that would have made that up.
- `page-counts-scrolling-and-deleted-text`: The chat page shows deleted text and wrong unread counts, and stops scrolling at deletions.
- `phones-cancel-in-listener-publishes`: A post that is cancelled from the `post` listener is published, though `cancel` answers "cancelled", and the next post is not sent.
  Cause: `Outbox.attempt` calls the app's listener (`sdk/js/src/sending/outbox.ts:171`) before it transmits, and before `Home.attempt` has recorded the attempt (`home.ts:298`). `cancel` runs `Home.withdraw` at once. That finds no open attempt, removes the slot and reports no doubt. The attempt then leaves anyway. `fill` goes on to `lane.sent++` (`home.ts:241`), so the next post counts as sent, with no attempt and no timer.
- `phones-full-disk-cancel-lands-behind`: A post that is cancelled on a full disk is published by the next start, behind later posts.
  Cause: when the removal fails, `Outbox.failed` only sets `maybeSaved` (`sdk/js/src/sending/outbox.ts:208`), and notes the key in memory (`:276`). `Home.withdraw` (`home.ts:134`) has already let the later posts go. The next client restores the cancelled post as an ordinary one.
- `phones-watch-silent-on-deaf-bridge`: A channel that is added to a watch gets no head and no stall for 35 s, if the bridge is deaf.
  Cause: `Watches.tick` sends its request once, with no timer (`sdk/js/src/reading/watches.ts:122`). Only reads ping a bridge that does not answer, and only they and uploads feed the watchdog's `ignoredSince` (`client.ts:102`, `reading/reads.ts:56`).
- `record-restore-backdates-erasure`: A restore saves an erasure's deletions in the past, so a reader by time keeps the erased text.
  Cause: `AddErased` (internal/home/store/harvest.go:164) makes tombstones without a deletion record. `redelete` gives those no stamp (internal/home/apply/redelete.go:120), so line 133 saves them just after the backup's last message.
- `reports-expired-posts-stay-unread`: The chat page's unread count cannot be cleared once a channel's posts have expired.
  Cause: `Room.head` (`web/src/room.ts:44`) is the last loaded message's `seq`, or else `resetTo`. It leaves out `expiredThrough`, so it is 0 here. `ReadMarker.pass` (`web/src/marker.ts:35`) then never reaches the watch's head. This is not N16, since the marker has its count and nothing is deleted.
- `reports-idle-hung-disk-passes-safe-to-stop`: `/safe-to-stop` says 200 beside a hung disk in a quiet shard, and the restart stalls it.
  Cause: `keepsUp` (`internal/bridge/status.go:64`) rests on `keepContact` (`internal/home/group/contact.go:22`), whose proof is a confirmed read. That touches no disk, and a quiet shard logs nothing. The drained bridge's seat cannot be vacated without the sick one, so the stall outlasts its return, as in K19.
- `seats-status-forgets-healed-holders`: With a healed shard's holders down, `status` names the wrong bridges and `remove` retires the real ones.
  Cause: `newestRecord` (`internal/cli/operate/holders.go:17`) reads only the seats that bridges report, and falls back on the map. A bridge reports no shard that it has no part in (`internal/home/group/host.go:275`), though it has the record in `holders.1`.
- `watch-N10-rollback-hides-unread-posts`: After a rollback, a watch gives a second post the same seq and count, with no event (N10).
  Cause: the peer names only its head's stamp (`internal/peer/watching/list.go:103`). `begin` (`internal/bridge/roster/watches.go:142`) takes any later stamp for a continuation.
- `watch-N9-force-hides-unread-posts`: After a force, a watch counts three unread posts as none (N9).
  Cause: a watch has no `reset`. `begin` (`internal/bridge/roster/watches.go:138`) compares the peer's `has` only by its stamp, and never asks the home whether that message survives. `take` (`internal/peer/watching/watch.go:192`) replaces the head without looking at its epoch.
- `watch-go-busy-channel-starves-others`: A slow Go watcher gets only its busiest channel, and never hears of the others.
  Cause: `Watch.Next` (`internal/peer/watching/watch.go:151`) leaves the interest that it has just served at the front of `news`. `Pending` moves on only when that one has nothing new. A channel that changes between every two calls keeps the front for good.
- `watch-new-streams-silence-running-watch`: New watches silence a running watch of the same channels, with no `stalled`.
  Cause: each new watcher has its channel asked for again under a new serial (`internal/peer/watching/list.go:95`). `named` (line 145) then drops all news of that channel, heads and stalls alike, until the bridge has taken the request. The request waits for the user's budget. `payForJoins` (`internal/bridge/budgets.go:57`) charges lists of up to 64 in full, although `docs/overload.md` says that a channel which the bridge has already counts a 32nd.
- `devices-repeated-post-cancelled-yet-saved`: After a `maybe-saved`, cancelling the post's repeat answers "cancelled", though the message is in the channel.
  Cause: doubt belongs to a slot, and not to a key. `Outbox.failed` forgets the entry (`sdk/js/src/sending/outbox.ts`), `Sender.push` gives the repeat a slot with `lost: false`, and `Home.withdraw` reports `slot.lost || slot.restored`, although `lane.barrier` still names the same key.
- `devices-catch-up-empties-stored`: The first page of a long catch-up deletes all of a channel's stored messages, and `stored` is then empty.
  Cause: `Archive.put` (`sdk/js/src/device/archive.ts`) counts `keep` back from the channel's head at the bridge (`oldest = head - this.keep`), and not from the cursor. It clears all below that, and skips the pages, before it has any of the messages that are to replace them. The skipping looks deliberate, to save writes, but no document says it.

## Access and deleted text

- `access-old-folder-drop-does-nothing`: Dropping an issuer from an old folder is reported done, and drops nothing.
  Cause: internal/cli/operate/change.go:156. The draft equals the old folder's map, so `onlyListsHosts` is true. That skips the majority (lines 128 and 137) and stores the map (line 75). Only a new `whole` is signed.
- `access-old-folder-relists-dropped-issuer`: Adding an issuer from an old folder brings a dropped one back, and drops its successor, without a word.
  Cause: internal/cli/netcli/settings.go:139 replaces the whole list, after `reserve` has silently merged the drop into the folder. So the new fact's guard lists the drop, as if the operator had seen it. `amend` (internal/cli/operate/change.go) mentions another command's change only when it fails anyway.
- `access-retired-key-keeps-reading-from-relay`: A relay goes on serving a ticket that a retired bridge key has signed.
  Cause: internal/peer/mesh/banned.go:27. A new map prunes edges by `shutOut`, which looks only at the ticket's user and issuer. An edge does not remember its ticket's signer. `honours` (line 37) also takes any expiry, however far past `TicketLife`.
- `access-revoked-backup-keeps-deleted-text`: A backup's link outlasts its grant and a revocation, and keeps deleted text on the bridge's disk.
  Cause: internal/bridge/followers.go:69. When the right has ended, `keepInformed` just returns, and leaves the refusal to the link's reader. That asks `mayRead` only before a page or run, and each ping restarts its wait (internal/home/group/links.go:222). Meanwhile `finish` (snapshot.go:151) holds a `View`, which pins all the store's tables of that moment.
- `access-swept-ban-lets-user-back`: Two clocks that run ahead for a while make all bridges forget revocations, and revoked users return.
  Cause: `Set.Sweep` (internal/bridge/bans/bans.go:84) deletes a ban from memory as soon as network time passes its end, one bucket a second, and on all bridges alike. But that time "can go back" (internal/home/replica/clock.go). The grant is then current again, and no bridge has the ban to pass on. banfiles.go guards the files against just this, with `trimGap` and `trimMargin`.
- `access-thawed-bridge-shows-heads-after-drop`: A bridge that was paused shows a dropped issuer's user the heads of later messages.
  Cause: internal/bridge/history/server.go:130 checks the right before it asks the home. The map arrives during that wait. `flush` (answer.go:44) checks again only for channels that have pages, so the `Spans` frame goes out.
- `clocks-flipped-bit-keeps-deleted-text`: One flipped bit in a logged post keeps its deleted text in a `damaged-N` folder.
  Cause: `doomed` (internal/home/store/former.go:141) requires the salt and payload to match the tombstone's hash. Records in such a folder are matched without their text for just this reason (asidepurge.go:285), but logged posts are not (line 296).
- `disks-damaged-folder-keeps-retried-text`: A deleted post's text stays in a `damaged-N` folder if a force lost the post and it was sent again.
  Cause: `asideChooser.Record` (`internal/home/store/asidepurge.go:283`) looks tombstones up only by the record's stamp, and the retry has another. `forgetReached` (line 121) also passes over a table whose records are all older than the tombstone. A former seat's data (`erasePage`) and a spare (`checkDeleted`) both look by send key, and so find the first copy.
- `leads-backup-lag-overstates-revocations`: A following backup lacks a revocation that its lag covers, and the user posts after the restore.
  Cause: A bridge sends revocations and maps to the backup by a poll, every 250 ms (`internal/bridge/followers.go:17`). The round that sets the lag (`internal/home/group/follower.go:99`) does not wait for that.
- `leads-dropped-issuer-outlasts-hung-notes`: While the leader's notes volume hangs, a dropped issuer's user posts, reads, and deletes others' posts.
  Cause: `goBy` (`internal/bridge/maps.go:99`) stores a map before acting on it, and waits without limit for the optional outside copy (`notes.go:101`). The seat goes on leading. Only the leader checks a send's issuer (`askers.go:136`), so followers that know of the drop save it.
- `leads-replace-leaves-text-unannounced`: `network replace` retires a damaged bridge with all its messages on disk, and does not say to wipe it.
  Cause: `awaitDeletion` (`internal/cli/operate/replace.go:86`) takes an empty `Status.Copies` for deleted. That lists only shards with a log (`internal/home/group/leftovers.go:112`). It omits `damaged-N` folders, and the staged records of an unfinished refill. Text was found in both.
- `manual-low-disks-refuse-erase`: Once a flood has made the disks low, no message can be deleted, not even by `erase`.
  Cause: internal/home/admit/flights.go:140 refuses a deletion as it does a post, although the bridges still take entries.
- `operator-follow-leaves-out-half-copied-shard`: `backup --follow` lets you leave out a half-copied shard, whose deleted text then stays.
  Cause: `checkNoneLeftOut` (`internal/bridge/backup/backup.go:75`) asks `Holds`, which looks only for a `Hard` (`internal/home/store/leftover.go:18`). In epoch 0, `enterEpoch` returns early (`internal/home/group/follower.go:149`), so no `Hard` is written until the first round ends. Staged records do not count.
- `record-restore-tails-deleted-text`: After a restore under retention, a tail gets the text of a deleted post.
  Cause: the force saves no deletion again whose message lies before the cutoff (internal/home/apply/redelete.go:88), and leaves that text to the sweep. But a resumed tail is given whatever has yet to be swept (internal/home/store/tail.go:284). The first sweep comes after a tenth of the retention, or 30 s at most.
- `devices-tail-gets-erased-text`: After a successful `erase`, a resumed tail gets the user's text, and never a deletion.
  Cause: `erase` and `DELETE` treat what lies before `Progress.Cutoff` as gone (`internal/home/apply/judge.go:127`). A tail applies the cutoff only when `after == 0` (`internal/home/store/tail.go:285`), and not at all to a `recent` or parked walk (line 175).

## Stalls

- `access-namesake-gets-running-bridges-seats`: After a clash of names, any change gives a running bridge's seats to its namesake, and one fault then stalls the shard.
  Cause: internal/cli/operate/holders.go:38. Bridges report their holders by name, under their own map. The folder's merged map has already given those names to the earlier additions. So `InForce` takes the namesakes for the holders, and `Preview` signs their keys into `seats/N`. Feeds and sends go by those seats.
- `apps-stuck-scout-holds-other-channels`: One channel's unusable cursor keeps its shard's other channels stalled after the shard is back.
  Cause: `Stall.pick` (internal/peer/reading/stall.go:48) asks for only one channel of each home, always the first. The others wait until that scout is placed or denied. The home answers this cursor with "unavailable" for ever (internal/home/group/reads.go:205), which the peer cannot tell from a shard that is still down.
- `disks-damaged-folder-blocks-own-refill`: A bridge whose messages take half of its usable disk never refills after damage.
  Cause: The two wait for each other. `looksWhole` (`internal/home/group/aside.go:47`) lets the folder go only once every seat here is cleared. `accept` (`group/snapshot.go:222`) ends the refill for lack of the room that the folder holds. By reading, retention does not help, since a purge writes zeros and the folder never shrinks. Three bridges cannot heal it either.
- `leads-force-from-deleted-backup-stops-shard`: A restored backup is deleted as a leftover, and a force from it then stops a running shard.
  Cause: `discardLeftover` (`internal/home/group/leftovers.go:57`) also deletes a restored copy. Then `copyAt` (`internal/cli/operate/survivors.go:20`) takes a bridge with no copy and no seat for one that has not said what it holds. So `CheckSurvivors` (line 117) skips both of its refusals.
- `operator-healing-overrides-replace`: Healing overrides `network replace`, which then fails and says that the seats go on moving.
  Cause: A seat reports only that its shard's vacancy is overdue, not whose (`internal/home/healer/vitals.go:75`). After the request, `timeVacancy` starts again for b4. But `surveyShard` (`survey.go:114`) still reads the reports from before, and applies them to the bridge that is now missing, which is b4.
- `operator-healing-reseats-bridge-being-replaced`: Healing gives seats back to a bridge that `network replace` is about to retire.
  Cause: `moveAll` (`internal/cli/operate/edits.go`) uses `Apply` and not `ByHand`, so nothing marks the old bridge as leaving (`internal/home/healer/survey.go:32`). `awaitDeletion` (`replace.go`) then waits up to 5 minutes for copies that are in use again.
- `phones-busy-channel-hides-deaf-bridge`: Live messages of over 8 KiB hide a deaf bridge, so `history` hangs for 34 s.
  Cause: a bridge cuts its writes into WebSocket messages of 8 KiB. `Link.arrive` sets `flowedAt` whenever a message ends inside a frame (`sdk/js/src/connection/link.ts:179`), even if the rest comes at once. The watchdog counts an ignored ping's second only from `flowedAt` (`watchdog.ts:54`), so it never runs out. `reading/history.ts:120` takes the same for the request's progress.
- `phones-cancel-keeps-slow-mode-wait`: After a refused post is cancelled, what is behind it still sits out that post's whole wait.
  Cause: `refuse` puts the refused post's hint on the whole lane, as `restsUntil` (`sdk/js/src/sending/home.ts:385`). `withdraw` (`home.ts:134`) removes the post and leaves that time. Only a lane that becomes empty forgets it.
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
- `watch-go-events-ignore-cancel`: A Go watch's loop does not end with its context while the reader is behind.
  Cause: `Watch.next` (`watch.go:134`) looks at `ctx` only when no event is ready. A reader that is behind always has one.

## Other promises

- `access-cut-certificate-is-served`: A renewal that is cut inside a BEGIN line replaces the good certificate, and clients cannot connect.
  Cause: internal/cli/netcli/certificate.go:70 finds a cut by counting whole BEGIN lines, so it misses one that is itself cut.
- `access-old-folder-cannot-replace`: `network replace` from an old folder says that the successor does not exist, however often it is repeated.
  Cause: internal/cli/operate/replace.go:26 calls `visitAll` and never `learnFrom`. `replaceRunning` therefore judges by the old map, in which b3 has no seat, and fails at line 50 before anything is learnt.
- `access-read-only-folder-cannot-retire`: From a read-only folder, `network replace` never retires the key, and `network add` fails.
  Cause: internal/cli/operate/change.go:77. For any change that `onlyListsHosts`, `announce` stores the map before it hands it out, and returns that error. `Settle` is such a change too, and `replaceRunning` stops when it fails.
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

- A change of the map can report success although a bridge failed between its answer and the new map (N7).
- A crash just after a store from before 0.8.0 opens can make the bridge forget that its map was lost.
- Seen once: a revoked user posted after a restore whose survivor's clock was 500 s ahead. `RepeatRevocations` stops at the first refusal.
- A force does not say what its survivor has expired. A seat that dies before its leader has compared with it can be replaced.
- Near 4,096 shards, `force all` can still overflow the map, and `revoke` passes the decoder's limit.
- A backup that lacks `revocations.1` should restore without a word.
- Healing ignores low disks when it decides which seat can move, and can keep a spare reserved for a leader that is cut off from it.
- A wide stream that resumes across an expiry reports `seq: 0` in its cursors. One whose `after` lies in the future may skip messages.
- While an earlier handler runs, TypeScript's `subscribe` is ready before its place is stored. The notifier example ignores `reset` and `expired`, and Go's `Behind` ignores `ErrClosed`.
