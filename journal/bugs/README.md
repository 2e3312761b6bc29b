# Bugs

Each entry says who found a bug, how it showed, its cause, the fix, what that cost, and its test. The testers are models, and had not written the code.
A name begins with its tester's part. A K number is a bug that the project had known of.

One report has no entry. Among 192 bridges on one machine, [one peer of 1,536 never finished subscribing](../ten-million.md), and the cause is unknown.

## Open

| entry | what goes wrong |
| --- | --- |
| [K29](K29.md) | Two events at once can delay a delivery past 5 s |
| [K31](K31.md) | Phones are late in the audit's `phones`, `phones-flooded` and `throttled` |
| [K32](K32.md) | A force over long round trips delays delivery past 5 s |
| [K34](K34.md) | A catch-up can take far longer than seconds |
| [aged-force-stalls-for-whole-refill](aged-force-stalls-for-whole-refill.md) | After a force, a shard stays down until all of its history has been copied |
| [both-paths-broken](both-paths-broken.md) | A far peer whose paths to both its bridges break is late |
| [clients-retention-resets-to-start](clients-retention-resets-to-start.md) | After a rollback, retention turned a reader's reset into one to the channel's start |
| [clients-rollback-to-0.8.4-damages-storage](clients-rollback-to-0.8.4-damages-storage.md) | The 0.8.4 client takes a storage with an unsent write to state for damaged |
| [crowd-blinks](crowd-blinks.md) | When most peers return after a moment away, their first posts are late |
| [dead-bridge-counts-in-cold-starts](dead-bridge-counts-in-cold-starts.md) | A dead bridge holds up a cold start, although healing has replaced it |
| [entry-limit-off-after-move](entry-limit-off-after-move.md) | A user can pass the limit of entries while a new leader builds its index |
| [far-faults-miss-by-a-little](far-faults-miss-by-a-little.md) | Over 300 ms round trips, one fault can make a delivery a little late |
| [forgotten-write-repeat-wins](forgotten-write-repeat-wins.md) | The repeat of a write that its client has forgotten overwrites a newer value |
| [heads-check-no-marker](heads-check-no-marker.md) | After a force, an unread count from `Heads` can be too low |
| [late-after-a-force-on-busy-cores](late-after-a-force-on-busy-cores.md) | On a swamped machine, readers are late after a force, and so are TypeScript clients that store in files |
| [state-follower-not-told-of-stall](state-follower-not-told-of-stall.md) | A follower of state is not told that its shard has stalled |
| [typescript-slow-storage-holds-channel](typescript-slow-storage-holds-channel.md) | Slow storage holds a TypeScript client's channel up behind a deletion |
| [write-waits-when-near-peers-vanish](write-waits-when-near-peers-vanish.md) | A write waits 1.5 s when all of a bridge's near peers vanish |

## Partly fixed

| entry | what goes wrong |
| --- | --- |
| [K13](K13.md) | Deleted text outlasted its 5 minutes in data that a bridge had set aside, or whose seat it had lost |
| [K21](K21.md) | A send can go unanswered for over 13 s on a starved peer |
| [K22](K22.md) | A kill while the bridges are short of packets collapses the shard |
| [K23](K23.md) | A TypeScript post waits without bound while the network is over its budget |
| [K25](K25.md) | Sends are refused at target load |
| [K26](K26.md) | Overload is accepted and delivered late, where it should be refused |
| [K27](K27.md) | A crowd that returns at once makes deliveries late |
| [K28](K28.md) | Peers on a host that is short of packets or processor time fall far behind |
| [K33](K33.md) | Deliveries are late when four bridges split two and two |
| [K35](K35.md) | Several tests had been loosened, or could not fail for what they name |
| [aged-many-shards-start-slowly](aged-many-shards-start-slowly.md) | 128 shards on three bridges make 79,000 files a month, and a replaced bridge then starts and stops slowly |
| [apps-tail-of-many-shards-late](apps-tail-of-many-shards-late.md) | A live tail of many shards is late over long round trips |
| [channels-compare-bursts-memory](channels-compare-bursts-memory.md) | With many channels, one restart takes all three bridges over their memory at once |
| [choked-bridges-recover-more-slowly](choked-bridges-recover-more-slowly.md) | Full bridges recover from a choke or a freeze more slowly than in 0.9.0 |
| [commonhall-collapses](commonhall-collapses.md) | Under `commonhall`, hosts that lack the time fall minutes behind, and posts are still accepted |
| [copy-under-retention-erases-state](copy-under-retention-erases-state.md) | Under retention, a slow copy of a shard erased every value of state older than the retention |
| [delivery-catch-up-delays-live](delivery-catch-up-delays-live.md) | On a slow link a catch-up makes other channels' live messages 12 s late |
| [dials-jam-shared-link](dials-jam-shared-link.md) | Clients that share a narrow link keep it full with their own dials |
| [erasure-misses-higher-epoch](erasure-misses-higher-epoch.md) | An erasure on the old side of a force missed that user's earlier posts on the forced side |
| [expired-values-are-missed-late](expired-values-are-missed-late.md) | Values that expired with a post's first ID are reported as lost only later |
| [flaky-on-a-starved-machine](flaky-on-a-starved-machine.md) | Four tests failed once each on a starved machine |
| [flaky-second-soak](flaky-second-soak.md) | Tests that raced a background write, a new leader or a busy machine |
| [flaky-stalled-and-crowded-tests](flaky-stalled-and-crowded-tests.md) | Tests that a stall or their own neighbours could fail |
| [flaky-typescript-reads](flaky-typescript-reads.md) | The TypeScript test of reads through one fault failed beside other tests |
| [force-hears-late-of-a-rollback](force-hears-late-of-a-rollback.md) | A force first said that nothing was known to be lost, and then refused |
| [frozen-gateway-holds-first-start](frozen-gateway-holds-first-start.md) | With one of three gateways frozen, a new Go peer needed 15 to 60 s to connect |
| [frozen-subscribers-fill-kernel-buffers](frozen-subscribers-fill-kernel-buffers.md) | The kernel's buffers for frozen subscribers lie outside a bridge's `--memory` |
| [import-old-ids-repeat-or-skip](import-old-ids-repeat-or-skip.md) | After an import, an ID or a place from the old network repeated or skipped messages |
| [imported-value-passes-for-cleared](imported-value-passes-for-cleared.md) | An imported value that a copy had erased passed for cleared |
| [jammed-host-never-connects](jammed-host-never-connects.md) | Go peers behind a queue of over 2 s never connected, and their dials kept it full |
| [lead-alerts-miss-restarts](lead-alerts-miss-restarts.md) | Two alerts never fired for a process that restarts |
| [lost-records-never-handed-in](lost-records-never-handed-in.md) | Returning holders did not hand in the posts that a force had given up for damage |
| [mobile-subscription-starts-late](mobile-subscription-starts-late.md) | A mobile subscription missed posts until the phone connected, and was silent in a stall |
| [one-way-cut-passes-for-jam](one-way-cut-passes-for-jam.md) | A cut that dropped only the replies passed for a jam, and a Go peer needed up to 20 s to return |
| [page-calls-saved-posts-unsent](page-calls-saved-posts-unsent.md) | The chat page called saved posts unsent, and lost a post whose tab closed at once |
| [page-own-posts-unread-elsewhere](page-own-posts-unread-elsewhere.md) | A user's own posts, and those that she had just read, were unread on her other device |
| [phones-busy-channel-hides-deaf-bridge](phones-busy-channel-hides-deaf-bridge.md) | Live messages of over 8 KiB hid a deaf bridge |
| [post-repeated-after-its-expiry](post-repeated-after-its-expiry.md) | An outbox published a post again after it had expired |
| [repeat-behind-many-doubts-overwrites](repeat-behind-many-doubts-overwrites.md) | A repeat overwrote the one saved write among over 128 in doubt |
| [seats-death-during-a-move-stalls-shard](seats-death-during-a-move-stalls-shard.md) | One death stalls a shard while another seat changes hands |
| [short-retention-repeats-post](short-retention-repeats-post.md) | Under a retention of a few seconds, a post was published twice |
| [state-from-beyond-a-cursor](state-from-beyond-a-cursor.md) | A reader that holds state from beyond its cursor is not reset when that is lost |
| [state-purge-rewrites-old-writes](state-purge-rewrites-old-writes.md) | Replacing a few old values rewrites all the writes of their hours |
| [store-full-disk-behind-log-stops-reads](store-full-disk-behind-log-stops-reads.md) | Beside a full disk that was behind the log, the loss of a second bridge stopped reads |
| [stranded-posts-return-out-of-order](stranded-posts-return-out-of-order.md) | A post that is saved again after a force can follow its sender's later one |
| [stress-many-shards-overload-unknown](stress-many-shards-overload-unknown.md) | With 128 shards on three bridges, an overload ends many sends unknown |
| [surges-flooders-doubts-are-late](surges-flooders-doubts-are-late.md) | A flooder's sends that a fault puts in doubt are late, or end unknown |
| [tab-repeat-supersedes-newer-write](tab-repeat-supersedes-newer-write.md) | A busy tab's write was dropped because another tab had repeated an old write, or cancelled one |
| [typescript-chromium-slow-to-reconnect](typescript-chromium-slow-to-reconnect.md) | After an outage of a minute, Chromium delayed the client's return past the 3 s |

## Limits

These are limits of the design, or are fixed except for such a limit. Each entry says what is left and why, and [the manual](../../docs/limits.md) states the limits.

| entry | what went wrong |
| --- | --- |
| [K10](K10.md) | A browser loses unsent posts without a word |
| [K15](K15.md) | `shardline revoke` succeeded and the user stayed, if the backend's clock was ahead |
| [K16](K16.md) | A relay served a dropped issuer's user for ten minutes, and likewise a user whose revocation it had not heard |
| [K17](K17.md) | A banned user's post could end unknown or refused instead of denied |
| [K18](K18.md) | Nothing withstood a flood of connections, and over `ws://` a receipt can be forged |
| [K5](K5.md) | Saved messages are lost, and their numbers used again, when every record of them goes back |
| [K6](K6.md) | After a rollback, a reader that resumed after another shard's ID got no `reset` |
| [K7](K7.md) | After a rollback, a relay handed a peer a lost message from just before that peer joined |
| [K9](K9.md) | Wrong clocks expired messages early, and two that are wrong alike give messages wrong times |
| [bans-dropped-issuer-lasts-through-forgetful-holder](bans-dropped-issuer-lasts-through-forgetful-holder.md) | A dropped issuer's revocation lasts if two former holders both go by a map from before the network grew |
| [bans-lost-bans-count-as-most](bans-lost-bans-count-as-most.md) | A bridge that had lost its bans counted towards the "most" that a starting bridge must hear |
| [core-K9-two-fast-clocks-at-start](core-K9-two-fast-clocks-at-start.md) | Two clocks that were ahead for a moment at a restart left messages' times ahead for a day |
| [dropped-issuer-revokes-at-bridge-without-map](dropped-issuer-revokes-at-bridge-without-map.md) | A bridge that has missed a drop honours that issuer's revocations |
| [emptied-holders-fail-a-revocation](emptied-holders-fail-a-revocation.md) | A revocation failed beside two emptied holders, though every bridge had saved it |
| [force-cannot-know](force-cannot-know.md) | What a force cannot know from the disks that are left |
| [force-follower-keeps-back-last-posts](force-follower-keeps-back-last-posts.md) | A follower that returned alone after a force kept back the last acknowledged posts |
| [force-repeats-a-post](force-repeats-a-post.md) | After a force, a reader that polls by time can get a post twice |
| [force-returned-post-escapes-deletion](force-returned-post-escapes-deletion.md) | A post that is saved again after a force cannot be deleted by the ID of its ack |
| [former-holders-confirm-revocation](former-holders-confirm-revocation.md) | Bridges without a seat could confirm a revocation |
| [late-force-bad-block-takes-whole-shard](late-force-bad-block-takes-whole-shard.md) | One bad block on a force's survivor stalled the whole shard, and left its messages only in `damaged-N` |
| [old-salt-cannot-prove-repeat](old-salt-cannot-prove-repeat.md) | The repeat of a deleted post that a release before 0.4.0 sent gets `key_deleted` |
| [relay-lies-about-its-path](relay-lies-about-its-path.md) | A relay that lies about its path hides depth and cycles |
| [seats-rollback-skips-bridge-added-since](seats-rollback-skips-bridge-added-since.md) | Hosts that went back to before a bridge was added ignored its mark |
| [sifting-keeps-text-of-deleted-retry](sifting-keeps-text-of-deleted-retry.md) | After one leader's death, a deleted post's text stayed among the stranded ones |
| [two-recoveries-miscount](two-recoveries-miscount.md) | Two `network recover` commands at once reported more posts than there were |
| [two-stolen-keys-misdirect-a-shard](two-stolen-keys-misdirect-a-shard.md) | Two stolen bridge keys can misdirect a shard |

## Fixed

| entry | what went wrong |
| --- | --- |
| [K11](K11.md) | After a cut, the TypeScript client said `connected` to a bridge that had died during it |
| [K12](K12.md) | A force or restore from an older copy brought deleted text back, and could save a send that had failed for its key |
| [K14](K14.md) | Two copies of the operator's folder could fork the map while most bridges were down |
| [K2](K2.md) | FileStorage's lock did not reach across machines |
| [K20](K20.md) | A lab test once hung after two of three bridges were killed and restarted |
| [K3](K3.md) | A channel that was stalled at subscription missed a post that was logged long before and committed afterwards |
| [K30](K30.md) | The repeat of a send that ended unknown just as its cut healed is late |
| [K37](K37.md) | Earlier releases' documented examples, and the suite on two cores, had never been run |
| [K4](K4.md) | A sender's posts were saved out of order across its restart |
| [K8](K8.md) | After a second force, resets went back to the start, and all that had survived came again |
| [N7](N7.md) | A change of the map succeeded though only one bridge had taken it |
| [a-table-is-cut-out-during-its-salvage](a-table-is-cut-out-during-its-salvage.md) | A table was cut out while a force's survivor was salvaging it |
| [aborted-read-is-unhandled](aborted-read-is-unhandled.md) | A read that the browser aborted left an unhandled rejection in the page |
| [access-backup-link-bursts-memory](access-backup-link-bursts-memory.md) | A client that may tail made a bridge keep 57 bytes for each that it sent, without bound |
| [access-bad-query-cuts-bridge-links](access-bad-query-cuts-bridge-links.md) | One malformed 2 KB read ended the links between bridges, and other users' history with them |
| [access-claim-names-ignore-case](access-claim-names-ignore-case.md) | An app's own `"Operator": true` claim gave operator rights |
| [access-cut-certificate-is-served](access-cut-certificate-is-served.md) | A renewal that was cut inside a BEGIN line replaced the good certificate |
| [access-dropped-issuer-stays](access-dropped-issuer-stays.md) | A grant that was being checked while its issuer was dropped stayed valid until its own end |
| [access-force-overrides-lost-map](access-force-overrides-lost-map.md) | A force ignored that its survivor had lost its map, and an old retention deleted the restored messages |
| [access-guest-link-outlives-revocation](access-guest-link-outlives-revocation.md) | A revoked operator, or one whose issuer was dropped, could erase users for up to 30 s |
| [access-huge-exp-crashes-bridges](access-huge-exp-crashes-bridges.md) | A grant whose `exp` overflowed in milliseconds crashed every bridge that its peer dialled |
| [access-huge-limit-refuses-all](access-huge-limit-refuses-all.md) | A huge `--channel-byte-rate` refused every post, also after the default was put back |
| [access-inspector-blocks-map-changes](access-inspector-blocks-map-changes.md) | A grant that may only inspect could block every change of the map |
| [access-leaked-issuer-blocks-own-drop](access-leaked-issuer-blocks-own-drop.md) | A leaked issuer could prevent its own drop by revoking the user "operator" |
| [access-namesake-gets-running-bridges-seats](access-namesake-gets-running-bridges-seats.md) | After a clash of names, any change gave a running bridge's seats to its namesake |
| [access-old-folder-cannot-replace](access-old-folder-cannot-replace.md) | `network replace` from an old folder said that the successor did not exist |
| [access-old-folder-drop-does-nothing](access-old-folder-drop-does-nothing.md) | Dropping an issuer from an old folder was reported done, and dropped nothing |
| [access-old-folder-relists-dropped-issuer](access-old-folder-relists-dropped-issuer.md) | Adding an issuer from an old folder brought a dropped one back |
| [access-read-only-folder-cannot-retire](access-read-only-folder-cannot-retire.md) | From a read-only folder, `network replace` and `network add` failed |
| [access-restarted-shard-admits-revoked](access-restarted-shard-admits-revoked.md) | Bridges of a shard that was down during a revocation admitted the user when they restarted |
| [access-retired-key-keeps-reading-from-relay](access-retired-key-keeps-reading-from-relay.md) | A relay went on serving a ticket that a retired key had signed |
| [access-revoked-backup-keeps-deleted-text](access-revoked-backup-keeps-deleted-text.md) | A backup's link outlasted its right, and kept deleted text on the disk |
| [access-scope-covers-too-much](access-scope-covers-too-much.md) | A `null` among a grant's prefixes opened every channel, and `members` matched part of a name |
| [access-slow-read-outlives-deletion](access-slow-read-outlives-deletion.md) | A history read in progress got a payload 10 s after its deletion, and pages of a channel in which it had been revoked |
| [access-stranger-map-bursts-memory](access-stranger-map-bursts-memory.md) | A stranger's malformed fact took a bridge far past its memory |
| [access-swept-ban-lets-user-back](access-swept-ban-lets-user-back.md) | Clocks that were ahead made all bridges forget revocations |
| [access-thawed-bridge-serves-revoked](access-thawed-bridge-serves-revoked.md) | A bridge that was frozen or cut off during a revocation gave the user later messages, and saved its posts |
| [access-thawed-bridge-shows-heads-after-drop](access-thawed-bridge-shows-heads-after-drop.md) | A thawed bridge showed later heads to a dropped issuer's user |
| [aged-full-disk-stops-backup-and-refill](aged-full-disk-stops-backup-and-refill.md) | A bridge with a full disk could feed no backup and refill no seat |
| [aged-refill-crawls](aged-refill-crawls.md) | A refill's time grew with the square of a store's age |
| [aged-retention-misses-five-minutes](aged-retention-misses-five-minutes.md) | Turning retention on left expired text on the disks for over 5 minutes |
| [alias-hides-restored-post](alias-hides-restored-post.md) | Nobody could delete a restored post that an earlier force had stranded |
| [answer-passes-rejection](answer-passes-rejection.md) | On a busy bridge, a read's denial could come ahead of the rejection that explains it |
| [app-import-under-lifted-retention](app-import-under-lifted-retention.md) | An import lost its older messages to a retention that had been lifted |
| [app-move-miscounts-posts](app-move-miscounts-posts.md) | A move counted expired deletions as posts |
| [apps-behind-overtakes-denial-in-flight](apps-behind-overtakes-denial-in-flight.md) | A Go send with `Behind` overtook a denied send that was still in flight |
| [apps-cut-history-hides-gap](apps-cut-history-hides-gap.md) | A history that was cut short never told of the gap at its start |
| [apps-denied-after-add-grant](apps-denied-after-add-grant.md) | A locked-out peer denied every call after `AddGrant` had taken a good grant |
| [apps-descending-history-crawls](apps-descending-history-crawls.md) | A newest-first read from a far home took a round trip for every one or two messages |
| [apps-renewals-push-out-added-grant](apps-renewals-push-out-added-grant.md) | A peer's renewals pushed its added grants off the link |
| [apps-slow-uplink-sends-collapse](apps-slow-uplink-sends-collapse.md) | On a slow uplink, pictures to many shards jam a Go peer's sends for as long as it repeats them |
| [apps-stale-denial-after-add](apps-stale-denial-after-add.md) | A subscription reported a channel as denied after `Add` had joined it |
| [apps-stalled-channel-denial-withheld](apps-stalled-channel-denial-withheld.md) | A stalled channel that lost its grant got no `denied` until its shard was back |
| [apps-stuck-scout-holds-other-channels](apps-stuck-scout-holds-other-channels.md) | One channel's unusable cursor kept its shard's other channels stalled |
| [apps-tail-catch-up-delays-live](apps-tail-catch-up-delays-live.md) | A tail's catch-up made the same peer's live messages 13 s late at 2 Mbit/s |
| [apps-ts-slow-uplink-jams-outbox](apps-ts-slow-uplink-jams-outbox.md) | On a slow uplink, pictures to many shards jam a TypeScript client's outbox |
| [audit-freeze-is-not-instant](audit-freeze-is-not-instant.md) | The audit took a bridge for frozen before it had stopped |
| [audit-late-envelope-sets-time-back](audit-late-envelope-sets-time-back.md) | A bridge that was paused, and then led, dated messages and judged grants by the time of its pause |
| [backup-earlier-release-spoils-its-folder](backup-earlier-release-spoils-its-folder.md) | A following backup of an earlier release spoilt its own folder |
| [backup-follows-lossy-force](backup-follows-lossy-force.md) | A following backup gave up the only copy of what a force had lost |
| [backup-held-copy-keeps-deleted-text](backup-held-copy-keeps-deleted-text.md) | A following backup that could not advance kept deleted text |
| [backup-into-own-folder-vanishes](backup-into-own-folder-vanishes.md) | A backup into one of the data folder's own parts was deleted at the next start |
| [backup-revoked-reads-tombstones](backup-revoked-reads-tombstones.md) | A revoked backup could go on reading tombstones |
| [backup-without-revocations-lets-user-back](backup-without-revocations-lets-user-back.md) | A backup that had lost `revocations.1` let a revoked user back |
| [bans-clock-lead-only-in-memory](bans-clock-lead-only-in-memory.md) | After a restart of the bridges, `revoke` spared the grants of a backend whose clock was ahead |
| [bans-deletions-starve-reads](bans-deletions-starve-reads.md) | A few deletions a second in a channel stopped all its history reads and catch-ups |
| [bans-dropped-issuer-lasts-after-growth](bans-dropped-issuer-lasts-after-growth.md) | A dropped issuer's revocation lasted if the network had grown while a holder was cut off |
| [bans-failed-revoke-spares-fast-backend](bans-failed-revoke-spares-fast-backend.md) | While one shard was silent, `shardline revoke` spared a fast backend's grants in every shard |
| [bans-file-never-trimmed](bans-file-never-trimmed.md) | The files of revocations only grew |
| [bans-hung-notes-confirm-a-drop](bans-hung-notes-confirm-a-drop.md) | A drop was confirmed by a bridge whose notes hung or failed, and one lost disk undid it |
| [bans-one-stale-bridge-denies-for-all](bans-one-stale-bridge-denies-for-all.md) | One stranded bridge's word ended a peer that the others would have admitted |
| [bans-opened-backup-counts-as-whole](bans-opened-backup-counts-as-whole.md) | A restored bridge that was started twice vouched for its backup's revocations |
| [bans-prefix-at-earlier-bridge](bans-prefix-at-earlier-bridge.md) | During an upgrade, a revocation under a prefix could ban the user from everything |
| [bans-read-only-notes-confirm-a-drop](bans-read-only-notes-confirm-a-drop.md) | A change is confirmed by a bridge whose read-only notes keep an older map |
| [bans-rejecting-firewall-excuses-shard](bans-rejecting-firewall-excuses-shard.md) | `revoke` succeeded while a running shard behind a rejecting firewall went on serving the user |
| [bans-replace-waits-beside-old-holders](bans-replace-waits-beside-old-holders.md) | `network replace` waits without a reason while a holder runs 0.8.1 |
| [bans-revoke-skips-needed-bridges](bans-revoke-skips-needed-bridges.md) | A revocation failed though its caller could reach every bridge |
| [bans-shared-file-loses-lines](bans-shared-file-loses-lines.md) | A bridge and `shardline revoke` that shared a file of revocations lost each other's lines |
| [bans-stale-bridge-denies-an-open-link](bans-stale-bridge-denies-an-open-link.md) | A stranded bridge denied an open link by a pending ban |
| [bans-wide-catch-up-crawls](bans-wide-catch-up-crawls.md) | After its first 2 s, a catch-up of many small channels brought one channel per quorum round |
| [behind-ignores-closed-peer](behind-ignores-closed-peer.md) | `Behind` ignored a send that a closed peer had turned away |
| [behind-overtakes-denied-send](behind-overtakes-denied-send.md) | A Go send with `Behind` could overtake the retry of one that was denied |
| [blanked-post-disproves-earlier-messages](blanked-post-disproves-earlier-messages.md) | A recovery gave up the messages before a deleted one |
| [browser-may-evict-unsent-posts](browser-may-evict-unsent-posts.md) | A browser could evict unsent posts |
| [browser-tests-time-out-in-ci](browser-tests-time-out-in-ci.md) | Two browser tests each ran out of their 60 s once in CI |
| [cached-grant-keeps-client-out](cached-grant-keeps-client-out.md) | A backend that caches grants kept a TypeScript client out for up to 18 s |
| [cancelled-text-stays-in-tmpdir](cancelled-text-stays-in-tmpdir.md) | A crash could leave a Go outbox post's text in `TMPDIR` |
| [check-passes-closed-network](check-passes-closed-network.md) | `network check` passed while an unfinished import kept the network closed |
| [checks-of-past-reads-delay-follower](checks-of-past-reads-delay-follower.md) | A follower of state from an older cursor got its first changes after up to 10 s |
| [ci-example-misses-interrupt](ci-example-misses-interrupt.md) | The manual's first TypeScript example could die of an interrupt |
| [ci-post-crosses-goodbye](ci-post-crosses-goodbye.md) | A post that crossed a bridge's goodbye ended unknown, not denied |
| [clearings-pile-up](clearings-pile-up.md) | Every clear of an entry leaves a row for good |
| [client-repeats-post-it-deleted-second](client-repeats-post-it-deleted-second.md) | The TypeScript client repeated a post that it had deleted after another device |
| [clients-behind-misses-refusal-across-channels](clients-behind-misses-refusal-across-channels.md) | `Behind` missed a refusal in a pipeline that posts to two channels |
| [clients-browser-cancelled-post-published](clients-browser-cancelled-post-published.md) | A browser that lost a cancel's write published the cancelled post, and reported nothing |
| [clients-cancel-after-restart-no-wait](clients-cancel-after-restart-no-wait.md) | A TypeScript post that was cancelled after a restart could be saved behind later ones |
| [clients-channel-ban-makes-drop-cost-posts](clients-channel-ban-makes-drop-cost-posts.md) | After a revocation in another channel, a dropped issuer cost a client its stored posts |
| [clients-cleared-site-data-strands-later-posts](clients-cleared-site-data-strands-later-posts.md) | After a site's data was cleared under an open tab, later posts were stored and never sent |
| [clients-clock-leap-reorders-signals](clients-clock-leap-reorders-signals.md) | After a device's clock had leapt ahead, listeners could hear its old signal after a newer one |
| [clients-denied-delete-holds-channel](clients-denied-delete-holds-channel.md) | While the backend was down, a denied deletion held up a TypeScript client's posts |
| [clients-denied-event-zero-cursor](clients-denied-event-zero-cursor.md) | `EventDenied` gave the channel's start as the cursor to store, so a reader got everything again |
| [clients-early-write-blocks-posts](clients-early-write-blocks-posts.md) | During an upgrade, one write to state held up all of a client's posts to that shard |
| [clients-export-blames-resumed-shard](clients-export-blames-resumed-shard.md) | An export into a pager failed, and blamed a shard that had long been back |
| [clients-go-outbox-sleeps-through-lifted-slow-mode](clients-go-outbox-sleeps-through-lifted-slow-mode.md) | After slow mode was lifted, the Go outbox sat out the old interval |
| [clients-go-watch-starves-online-counts](clients-go-watch-starves-online-counts.md) | A Go watch that was read slowly withheld its online counts |
| [clients-grant-before-first-frame-denies](clients-grant-before-first-frame-denies.md) | A Go peer that woke at its grant's end denied tails, reads and posts, with a good grant in hand |
| [clients-history-command-gives-up-on-busy-link](clients-history-command-gives-up-on-busy-link.md) | `shardline history` called a healthy peer silent when downloads shared its link |
| [clients-key-reused-yet-saved](clients-key-reused-yet-saved.md) | A post that failed with `key_reused` was saved afterwards, behind later posts |
| [clients-lapse-in-hitch-drops-stored-posts](clients-lapse-in-hitch-drops-stored-posts.md) | A hitch at a grant's end made the TypeScript client give up stored posts |
| [clients-late-grant-file-denies-unread](clients-late-grant-file-denies-unread.md) | A peer whose grant file was replaced late denied requests without reading it |
| [clients-lone-picture-expires-on-slow-uplink](clients-lone-picture-expires-on-slow-uplink.md) | A Go peer's lone picture on a slow uplink was sent up to six times, and `shardline send` failed |
| [clients-mixed-up-renewal-drops-good-grants](clients-mixed-up-renewal-drops-good-grants.md) | A renewal with another user's and device's grant made a peer discard its good grants |
| [clients-old-goodbye-makes-outage-403](clients-old-goodbye-makes-outage-403.md) | In an outage, a Go peer with a good grant answered reads with "the grant has expired" |
| [clients-page-blank-after-restore](clients-page-blank-after-restore.md) | After a restore, the chat page showed a channel as empty although 30 of its messages had survived |
| [clients-page-hides-post-behind-waiting](clients-page-hides-post-behind-waiting.md) | On the chat page, a post typed while an earlier one was waiting vanished, and was published later |
| [clients-page-old-post-stays-last](clients-page-old-post-stays-last.md) | The chat page kept an old post of one's own below all newer messages |
| [clients-receipt-gives-false-reset](clients-receipt-gives-false-reset.md) | TypeScript's `history` after another channel's receipt gave a false reset |
| [clients-regrant-after-revoke-drops-posts](clients-regrant-after-revoke-drops-posts.md) | After a revocation, clients dropped posts although the backend granted at every call |
| [clients-rejected-renewal-replaces-good-grant](clients-rejected-renewal-replaces-good-grant.md) | A renewal that bridges turned down replaced a good grant |
| [clients-restart-loses-lasting-signals](clients-restart-loses-lasting-signals.md) | After a bridge had restarted, its new listeners missed every signal that still lasted |
| [clients-stream-on-stale-peer-never-told](clients-stream-on-stale-peer-never-told.md) | A subscription that opened on a stale peer was never told so |
| [clients-tail-bursts-go-in-single-file](clients-tail-bursts-go-in-single-file.md) | One picture in each shard made a live tail 8 s late |
| [clients-tail-denied-after-32s](clients-tail-denied-after-32s.md) | With its backend down, a Go peer's tail and posts were denied 32 s after the grant's end |
| [clients-tail-resumed-held-back](clients-tail-resumed-held-back.md) | `GET /v1/tail` held `resumed` back until the next keep-alive |
| [clients-typescript-cursors-lack-ends](clients-typescript-cursors-lack-ends.md) | After a receipt, a restore reset a TypeScript reader to the channel's start |
| [clients-typescript-forgets-good-grant](clients-typescript-forgets-good-grant.md) | A renewal that was turned down on a new link locked a TypeScript client out |
| [clients-user-change-saves-post-twice](clients-user-change-saves-post-twice.md) | After a renewal named another user, a failover saved one post under both names |
| [clients-watched-head-cursor-lacks-ends](clients-watched-head-cursor-lacks-ends.md) | A watched head's cursor lacked its shard's ends |
| [clients-woken-peer-cannot-repeat-deleted-post](clients-woken-peer-cannot-repeat-deleted-post.md) | A Go peer that posted as it woke from a pause could not repeat that post once it was deleted |
| [clock-step-beside-frozen-bridge-stalls](clock-step-beside-frozen-bridge-stalls.md) | A forward step of one clock stalls a shard whose other bridge has just frozen |
| [clock-step-forgets-write-keys](clock-step-forgets-write-keys.md) | Under a short retention, clocks that stepped 30 days ahead let a repeated write overwrite a newer value |
| [clocks-N1-force-drops-post-behind-expired](clocks-N1-force-drops-post-behind-expired.md) | A force from a damaged-N folder dropped a sound post behind an expired one |
| [clocks-cut-manifest-missed-tables-deleted](clocks-cut-manifest-missed-tables-deleted.md) | About one start in ten missed a cut manifest, and deleted the sound tables |
| [clocks-device-step-hides-stalled-posts](clocks-device-step-hides-stalled-posts.md) | A step of a device's clock made a TypeScript subscription to a stalled channel miss posts |
| [clocks-down-shard-keeps-wrong-time](clocks-down-shard-keeps-wrong-time.md) | A shard that was down kept network time ahead after the clocks had been corrected |
| [clocks-fast-device-drops-added-grant](clocks-fast-device-drops-added-grant.md) | A Go peer whose clock was ahead dropped a grant that was added before it connected |
| [clocks-fast-leader-expires-early](clocks-fast-leader-expires-early.md) | A leader whose clock ran fast expired posts early |
| [clocks-flipped-bit-keeps-deleted-text](clocks-flipped-bit-keeps-deleted-text.md) | One flipped bit in a logged post kept its deleted text in a `damaged-N` folder |
| [clocks-force-invents-deletions-of-expired](clocks-force-invents-deletions-of-expired.md) | A force from a `damaged-N` folder saved deletions for posts that had only expired |
| [clocks-history-since-goes-by-device](clocks-history-since-goes-by-device.md) | `history --since 10m` went by the device's clock |
| [clocks-new-leader-expires-early](clocks-new-leader-expires-early.md) | A new leader could expire messages early while the clocks were behind |
| [clocks-one-clock-sets-time-beside-vacant-seat](clocks-one-clock-sets-time-beside-vacant-seat.md) | Beside a vacant seat, one bridge's wrong clock dated all posts and judged grants |
| [clocks-one-shard-ahead-beside-one-down](clocks-one-shard-ahead-beside-one-down.md) | With one shard down, another whose time leaps ahead ends current grants |
| [clocks-paused-leader-saves-under-expired-grant](clocks-paused-leader-saves-under-expired-grant.md) | Beside a vacant seat, a leader that had been paused saved posts under expired grants |
| [clocks-paused-leader-still-misdates](clocks-paused-leader-still-misdates.md) | A leader that had been paused beside a vacant seat still dated posts early |
| [clocks-read-error-deletes-spare](clocks-read-error-deletes-spare.md) | One passing read error made a bridge delete its spare, the last copy |
| [clocks-resumed-bridge-serves-expired-grant](clocks-resumed-bridge-serves-expired-grant.md) | A bridge whose virtual machine resumed gave new messages to expired grants |
| [clocks-resumed-bridge-takes-expired-grant](clocks-resumed-bridge-takes-expired-grant.md) | A bridge whose virtual machine resumed had posts saved under expired grants |
| [clocks-sleep-is-not-counted](clocks-sleep-is-not-counted.md) | After their hosts had slept, bridges admitted ended grants and stamped posts with the time before the sleep |
| [clocks-spare-without-heads-empties-shard](clocks-spare-without-heads-empties-shard.md) | A force from a spare that lacked one file emptied the shard |
| [clocks-stamps-ahead-hide-pause](clocks-stamps-ahead-hide-pause.md) | After clocks that were ahead had been corrected, a resumed bridge again served expired grants |
| [clocks-woken-peer-counts-its-sleep-twice](clocks-woken-peer-counts-its-sleep-twice.md) | A peer that had slept dated its attempts ahead by the length of the sleep |
| [closed-peer-tail-waits](closed-peer-tail-waits.md) | `Tail` on a closed peer that never had a map waited 12 s |
| [closed-subscription-blocks-other-tabs](closed-subscription-blocks-other-tabs.md) | A tab's subscription got nothing while another tab's closed one was still in its handler |
| [comparison-waits-for-cutoff](comparison-waits-for-cutoff.md) | Under retention, a wrong seat was never found out |
| [compressed-page-restarts-at-each-deletion](compressed-page-restarts-at-each-deletion.md) | On a slow link, each deletion starts a compressed page again |
| [connectors-export-never-ends](connectors-export-never-ends.md) | `export` never ended if its output was slower than the network's posts |
| [connectors-failed-deletes-use-up-limit](connectors-failed-deletes-use-up-limit.md) | Deletions that failed were sent again and again, and used up the user's limit |
| [connectors-key-of-deleted-message-swallows-post](connectors-key-of-deleted-message-swallows-post.md) | New text under a deleted message's key was acknowledged and dropped |
| [connectors-resume-skips-unplaced-channel](connectors-resume-skips-unplaced-channel.md) | An event's id forgot where a stalled or denied channel was to start, so a resumed stream skipped its backlog |
| [connectors-send-saved-without-key](connectors-send-saved-without-key.md) | `shardline send` said "connection refused", without the key, of a message that was saved |
| [connectors-tail-all-stops-without-cursor](connectors-tail-all-stops-without-cursor.md) | `tail --all` into a slower reader ended with status 0, half a line and no cursor |
| [connectors-tail-from-start-silent-expiry](connectors-tail-from-start-silent-expiry.md) | A tail that began at `start` and was resumed skipped expired messages with no event |
| [copies-damaged-erasure-keeps-others-back](copies-damaged-erasure-keeps-others-back.md) | One damaged erasure let a restore bring back every erased user |
| [copies-larger-network-skips-added-bridge](copies-larger-network-skips-added-bridge.md) | A network of over three bridges does not wait for one that was added since its snapshots |
| [copies-restart-forgets-proven-rollback](copies-restart-forgets-proven-rollback.md) | A restart made the network forget a rollback that an added bridge had shown |
| [copies-returning-mark-proves-nothing](copies-returning-mark-proves-nothing.md) | A bridge that missed a cold start came back, and its mark proved nothing |
| [core-gateway-follower-misses-quick-rollback](core-gateway-follower-misses-quick-rollback.md) | Through a gateway, a follower of state got no reset after a quick rollback |
| [core-leader-clock-under-a-second](core-leader-clock-under-a-second.md) | A leader's clock that was wrong by under a second disturbed queries by time |
| [core-posts-after-sleep-expire-early](core-posts-after-sleep-expire-early.md) | Posts that were saved just after the hosts woke were deleted after half the retention |
| [core-restart-with-skew-stays-behind](core-restart-with-skew-stays-behind.md) | After an outage, clocks that were 1.2 s apart left a shard behind by the whole outage |
| [core-tail-caught-up-lacks-entries](core-tail-caught-up-lacks-entries.md) | A tail of state said `caught_up` while it lacked entries that were older than itself |
| [core-wide-resume-after-force-misses](core-wide-resume-after-force-misses.md) | After a force, a reader after another channel's ID was reset too little, and kept a lost message in place of a saved one |
| [core-woken-bridge-admits-ended-grants](core-woken-bridge-admits-ended-grants.md) | A bridge whose host had slept admitted ended grants for 10 s |
| [crash-after-outcome-forgets-order](crash-after-outcome-forgets-order.md) | A Go peer that crashed just after a write's outcome let an older write win |
| [crash-at-start-forgets-lost-map](crash-at-start-forgets-lost-map.md) | A crash just after an old store opens makes its bridge forget that its map was lost |
| [cursors-export-blames-retention-after-stall](cursors-export-blames-retention-after-stall.md) | `export` fails, and blames retention, if a shard is 5 s late at its start |
| [cut-manifest-hides-all-tables](cut-manifest-hides-all-tables.md) | A manifest that was cut after an idle start hid all the data, and the bridge later panicked |
| [damaged-folder-deleted-uncompared](damaged-folder-deleted-uncompared.md) | A `damaged-N` folder was deleted although it had the only copy of a message |
| [damaged-issuer-stops-bridge](damaged-issuer-stops-bridge.md) | A damaged issuer in the certificate chain ended the bridge at its next start |
| [damaged-map-file-stops-bridge](damaged-map-file-stops-bridge.md) | A bridge with a damaged network.map would not start, though it had sound copies |
| [dated-backup-cannot-undo-erasure](dated-backup-cannot-undo-erasure.md) | The manual said that a dated backup undoes a wrong erasure |
| [dead-bridge-revives-abandoned-folder](dead-bridge-revives-abandoned-folder.md) | A dead bridge in the map let an abandoned folder be handed in |
| [dead-bridge-stays-a-keeper](dead-bridge-stays-a-keeper.md) | A dead bridge stayed a keeper of a shard's deletions |
| [delivery-asof-silent-gap](delivery-asof-silent-gap.md) | `Now().AsOf(t)` passed over expired messages with no event |
| [delivery-descending-large-history-fails](delivery-descending-large-history-fails.md) | A descending `History` of large messages fails from a far home |
| [delivery-down-shards-hold-up-tails](delivery-down-shards-hold-up-tails.md) | Shards that are down hold up the sound ones in a tail |
| [delivery-downloads-lock-out-reads](delivery-downloads-lock-out-reads.md) | 24 downloads lock every other read and `Subscribe` out of a peer |
| [delivery-reads-fail-behind-pages](delivery-reads-fail-behind-pages.md) | Coming back online over a slow link, most screenfuls fail |
| [delivery-slow-link-catch-up-never-ends](delivery-slow-link-catch-up-never-ends.md) | On a slow link a Go peer's catch-up never yields a message |
| [delivery-wide-send-kills-own-link](delivery-wide-send-kills-own-link.md) | Large posts to many shards make a peer close its own link over and over |
| [denials-ended-revocations-still-deny](denials-ended-revocations-still-deny.md) | A revocation went on denying for up to 256 s after its end, and again after each restart |
| [denials-found-by-the-table](denials-found-by-the-table.md) | Three more wrong outcomes of denials |
| [denials-go-moderator-denied-after-regrant](denials-go-moderator-denied-after-regrant.md) | A moderator who may not post got a final denial while her grant was being replaced |
| [denials-go-never-asks-for-wider-grant](denials-go-never-asks-for-wider-grant.md) | Go, HTTP and mobile clients stayed denied after the backend had widened their rights |
| [denials-go-outbox-fails-at-dropped-issuer](denials-go-outbox-fails-at-dropped-issuer.md) | The Go outbox failed every post while the backend signed with a dropped key |
| [denials-stored-post-judged-by-wrong-answer](denials-stored-post-judged-by-wrong-answer.md) | A Go outbox judged a post by the wrong answer of a slow backend |
| [denials-typescript-agent-drops-posts-at-lapse](denials-typescript-agent-drops-posts-at-lapse.md) | A TypeScript backend dropped its users' posts when its grant ran out |
| [denials-typescript-banned-follower-never-ends](denials-typescript-banned-follower-never-ends.md) | A banned user's TypeScript follower of state never ended |
| [denials-woken-peer-loses-signals](denials-woken-peer-loses-signals.md) | A peer that slept past its grant's end lost its signals, watches and followers |
| [devices-catch-up-empties-stored](devices-catch-up-empties-stored.md) | The first page of a long catch-up deleted a channel's stored messages |
| [devices-history-after-message-false-reset](devices-history-after-message-false-reset.md) | A history after another channel's message reported a false reset |
| [devices-repeated-post-cancelled-yet-saved](devices-repeated-post-cancelled-yet-saved.md) | After a `maybe-saved`, cancelling the post's repeat answered "cancelled" |
| [devices-tail-gets-erased-text](devices-tail-gets-erased-text.md) | After a successful `erase`, a resumed tail got the user's text |
| [disk-failure-in-backup-panics](disk-failure-in-backup-panics.md) | A disk that failed during a backup ended the bridge with a panic |
| [disk-runbook-deletes-stranded-posts](disk-runbook-deletes-stranded-posts.md) | The runbook for a bad disk deleted a bridge's stranded posts, and the check passed |
| [disks-N11-invalid-deletion-removes-retry](disks-N11-invalid-deletion-removes-retry.md) | A deletion that was answered as invalid later removed a saved message |
| [disks-N15-upgrade-counts-differ](disks-N15-upgrade-counts-differ.md) | Damage on one bridge at the upgrade gave it wrong counts of posts for good |
| [disks-damaged-folder-blocks-own-refill](disks-damaged-folder-blocks-own-refill.md) | A bridge whose messages took half of its disk never refilled after damage |
| [disks-damaged-folder-keeps-retried-text](disks-damaged-folder-keeps-retried-text.md) | A deleted post's text stayed in a `damaged-N` folder if a force had lost the post and it was sent again |
| [disks-expired-message-shown-without-key](disks-expired-message-shown-without-key.md) | Between the cutoff and the sweep, history showed a message that had lost its key and could not be deleted |
| [disks-failed-first-start-stalls-network](disks-failed-first-start-stalls-network.md) | One bridge's failed first start stalled every shard of a new network |
| [disks-lead-handed-to-lagging-seat](disks-lead-handed-to-lagging-seat.md) | A leader hands the lead to a seat that is far behind in applying, and the shard stalls |
| [disks-lost-revocations-file-admits-revoked](disks-lost-revocations-file-admits-revoked.md) | A bridge that had lost its revocations counted itself towards the quorum, and admitted a revoked user |
| [disks-mend-drops-neighbour-table](disks-mend-drops-neighbour-table.md) | Mending one table threw away part of a second damaged one |
| [disks-payload-crashes-every-start](disks-payload-crashes-every-start.md) | A post's bytes crashed a bridge at every start, once its database had been set aside |
| [disks-payload-forges-erasure](disks-payload-forges-erasure.md) | A post's bytes were read as an erasure, which deleted another user's messages on every bridge |
| [disks-tombstones-multiply-stall-shard](disks-tombstones-multiply-stall-shard.md) | After a repeated erase, tombstones multiplied at each new bridge until seats hung |
| [disks-two-bad-tables-wedge-bridge](disks-two-bad-tables-wedge-bridge.md) | Two damaged tables wedged a bridge, which then no longer started |
| [disks-unstored-map-keeps-expiring](disks-unstored-map-keeps-expiring.md) | A bridge that could not store a new map went on by the old one |
| [distant-followers-never-vouch](distant-followers-never-vouch.md) | Over long round trips, followers vouched for no copy |
| [doubtful-first-id-deletes-nothing](doubtful-first-id-deletes-nothing.md) | The first ID of a post that was recovered in doubt deleted nothing |
| [downloads-starve-subscription](downloads-starve-subscription.md) | On a bridge that is full of reads, two downloads shut a TypeScript client's subscription out |
| [dropped-issuer-revokes-through-healed-holders](dropped-issuer-revokes-through-healed-holders.md) | A dropped issuer could revoke a user through holders that healing had replaced |
| [dropped-issuer-revokes-through-stale-bridge](dropped-issuer-revokes-through-stale-bridge.md) | A dropped issuer can revoke a user through a bridge that has missed the new map |
| [emptied-holder-waits-for-two-witnesses](emptied-holder-waits-for-two-witnesses.md) | A holder that has lost all its files waits for two bridges that know of the healing |
| [empty-disk-ends-doubt](empty-disk-ends-doubt.md) | A seat that came back empty ended the doubt that it had caused |
| [empty-tally-is-read](empty-tally-is-read.md) | A channel's state with an empty tally was read as sound |
| [erase-beside-trim-keeps-counting](erase-beside-trim-keeps-counting.md) | A trim beside `shardline erase` left the erased user's entries counted |
| [erase-claims-what-came-meanwhile](erase-claims-what-came-meanwhile.md) | A force deleted posts that had been saved while `shardline erase` ran, and that it had left |
| [erase-ends-values-that-it-has-not-logged](erase-ends-values-that-it-has-not-logged.md) | A seat that lagged during `shardline erase` erased values whose deletions were never logged |
| [erase-takes-invalid-for-expiry](erase-takes-invalid-for-expiry.md) | `erase` took any invalid deletion for a message that had expired |
| [erasure-fix-deleted-later-posts](erasure-fix-deleted-later-posts.md) | An unreleased fix let an erasure delete its user's later posts |
| [example-block-stops-backup](example-block-stops-backup.md) | With the manual's recipe, any user could stop the following backup by blocking it |
| [example-expired-posts-stay-unread](example-expired-posts-stay-unread.md) | In the example app, posts that had expired unread kept their badge |
| [example-force-shows-edited-away-text](example-force-shows-edited-away-text.md) | After a force, the example app showed text that had been edited away |
| [example-pin-shows-old-text](example-pin-shows-old-text.md) | The example app showed an older pin without its edit |
| [example-recipes-stop-or-leak](example-recipes-stop-or-leak.md) | The example app stopped for good, opened blank, or let a blocked user through |
| [example-reset-undoes-edits](example-reset-undoes-edits.md) | In the example app, one account's erasure brought back text that others had edited away |
| [example-retention-hides-direct-messages](example-retention-hides-direct-messages.md) | Under a retention, the manual's recipe lost conversations that still had messages |
| [example-timeline-repeats-after-reset](example-timeline-repeats-after-reset.md) | After a reset to the start, the example app showed messages twice and out of order |
| [fact-passed-off-as-old-map](fact-passed-off-as-old-map.md) | A signed fact can be passed off as a map of an earlier format |
| [failed-listing-deletes-unsifted-folder](failed-listing-deletes-unsifted-folder.md) | A failed listing made a bridge take a `damaged-N` folder for empty, and delete it |
| [failed-stat-deletes-unsifted-folder](failed-stat-deletes-unsifted-folder.md) | A failed `stat` made a bridge delete a `damaged-N` folder |
| [false-queue-refuses-others](false-queue-refuses-others.md) | One user, or a home's clock, could make a queue seem to stand |
| [fenced-host-goes-on-serving](fenced-host-goes-on-serving.md) | A host whose storage was fenced off ended subscriptions with `locked`, or blocked all posts |
| [final-drain-heir-hands-to-narrow](final-drain-heir-hands-to-narrow.md) | After a drain, the sound heir can hand the shard to a narrow first seat |
| [final-reseated-copy-drops-deletions](final-reseated-copy-drops-deletions.md) | A second force that seated the first one's unseated bridges again discarded their deletions |
| [final-star-matches-nothing](final-star-matches-nothing.md) | `network limit 'club/*'` and `grant --member 'dm/*'` succeeded, and matched nothing |
| [final-unseated-spare-keeps-deletions](final-unseated-spare-keeps-deletions.md) | A bridge that is unseated in mid-refill never returned the deletions in its spare |
| [firefox-dialog-breaks-storage-write](firefox-dialog-breaks-storage-write.md) | In Firefox, a dialog during a write failed a post, and the storage was then called damaged |
| [firefox-slow-to-reconnect](firefox-slow-to-reconnect.md) | In Firefox, a client stayed cut off for 20 s after an outage |
| [first-deletion-after-force-republishes](first-deletion-after-force-republishes.md) | Deleting one's own stranded post can publish it again, and fail as invalid |
| [first-reset-forgets-other-followers-reads](first-reset-forgets-other-followers-reads.md) | One follower's reset left another follower of the channel with lost values |
| [flaky-bursts-and-neighbours](flaky-bursts-and-neighbours.md) | Tests failed beside busy neighbours, or only under the race detector |
| [flaky-crowd-test](flaky-crowd-test.md) | The test of a crowd at one bridge failed under the race detector |
| [flaky-grant-added-by-hand](flaky-grant-added-by-hand.md) | A grant that came during a dial could wait out the old grant's back-off |
| [flaky-mesh-test](flaky-mesh-test.md) | The deep mesh's test failed on a busy machine |
| [flaky-mixed-seeds](flaky-mixed-seeds.md) | The simulator's check for leftover traffic failed on seats that were evening out |
| [flaky-page-count](flaky-page-count.md) | A test of the chat page posted before the page had subscribed |
| [flaky-ports](flaky-ports.md) | Jobs on one machine took each other's ports |
| [flaky-publish-behind-a-wall](flaky-publish-behind-a-wall.md) | `network publish` gave up on a bridge that was only slow |
| [flaky-rollback-of-two-hosts](flaky-rollback-of-two-hosts.md) | The test of a rollback of two hosts stalled once on an overloaded machine |
| [flaky-second-ends-before-a-revocation](flaky-second-ends-before-a-revocation.md) | A revocation's test failed if a second ended just before the call |
| [flaky-set-ups](flaky-set-ups.md) | Tests failed now and then because of their set-up |
| [flaky-tests-that-refused-releases](flaky-tests-that-refused-releases.md) | Four unsteady tests, three of which failed CI |
| [flap-passes-for-jam](flap-passes-for-jam.md) | A cut that blinked passed for a jammed link, and the peer needed up to 15 s to return |
| [folder-keeps-only-deletion](folder-keeps-only-deletion.md) | A deletion that existed only in a `damaged-N` folder could be lost |
| [follow-runs-on-with-damaged-spare](follow-runs-on-with-damaged-spare.md) | A following backup ran on with a damaged spare |
| [followers-cut-history-to-one-read](followers-cut-history-to-one-read.md) | Idle followers of state held a small bridge to one history read a link |
| [following-backup-stops-after-recovery](following-backup-stops-after-recovery.md) | A following backup stopped for good after a force, if anyone had taken a reaction back |
| [force-back-after-split-undoes-deletion](force-back-after-split-undoes-deletion.md) | A force back to the other side of a split undid a deletion that a seat had |
| [force-backdates-a-deletion](force-backdates-a-deletion.md) | After a force, a deletion could appear before a `complete_until`, and a reader by time missed it |
| [force-bad-log-block-crash-loop](force-bad-log-block-crash-loop.md) | One bad block in the log's table made a bridge exit at every start |
| [force-between-two-halves-of-a-query](force-between-two-halves-of-a-query.md) | A query with both `after` and `since` lost its `reset`, or its `since`, if it met a force |
| [force-drops-post-under-later-grant](force-drops-post-under-later-grant.md) | An acknowledged post under a later grant was not saved again after a force |
| [force-from-backup-ignores-newer-folder](force-from-backup-ignores-newer-folder.md) | A force from an older backup gave up the posts in newer damaged folders |
| [force-gives-up-sound-messages](force-gives-up-sound-messages.md) | A force gave up messages of which a sound copy was at hand |
| [force-gives-up-what-a-lenders-log-has](force-gives-up-what-a-lenders-log-has.md) | A force gives up messages that another seat's log has |
| [force-hides-prefix-expiry](force-hides-prefix-expiry.md) | The preview of a force did not say what a prefix's retention had expired on the survivor |
| [force-hides-rollback-from-other-shards](force-hides-rollback-from-other-shards.md) | A later force hid a rollback from readers after that shard's ID |
| [force-keeps-records-without-a-head](force-keeps-records-without-a-head.md) | A seat kept, through a force, the records of a channel whose head it had lost |
| [force-late-erasure-misses-unapplied](force-late-erasure-misses-unapplied.md) | An erasure that came back after a force missed the posts that the force had saved |
| [force-lost-deleted-post-frees-key](force-lost-deleted-post-frees-key.md) | A restore that lost a post and its deletion freed its send key, so a retry brought the text back |
| [force-remove-cuts-hand-in-short](force-remove-cuts-hand-in-short.md) | Retiring a bridge that had returned after a force lost the posts that it was handing in |
| [force-reports-no-loss](force-reports-no-loss.md) | A force said that nothing was lost when it could not know, or when a bridge knew better |
| [force-return-skips-logged-deletions](force-return-skips-logged-deletions.md) | An unseated bridge did not return the deletions that it had only in its log |
| [force-rival-epochs-reset-too-little](force-rival-epochs-reset-too-little.md) | After rival forces or a second restore, a reader kept lost messages and skipped saved ones |
| [force-second-force-asks-wrong-bridges](force-second-force-asks-wrong-bridges.md) | A second force asked the first one's dead bridges, and not those that it unseated |
| [force-skips-the-folders-revocations](force-skips-the-folders-revocations.md) | A force did not always repeat the folder's revocations |
| [format3-damaged-folder-crashes-start](format3-damaged-folder-crashes-start.md) | A bridge with a `damaged-N` folder panicked at every start |
| [format3-erased-text-served-during-slow-repeat](format3-erased-text-served-during-slow-repeat.md) | After a restore, erased text was served for as long as one pass for each erased user took |
| [format3-erasure-not-noted-by-older-leader](format3-erasure-not-noted-by-older-leader.md) | An `erase` during a rolling upgrade was not repeated after a restore |
| [former-seats-log-deleted-uncompared](former-seats-log-deleted-uncompared.md) | A former seat's data was deleted although its log had posts that the holders lacked |
| [frozen-lone-url-holds-browsers](frozen-lone-url-holds-browsers.md) | When a shard's only bridge with a URL freezes, its browsers take up to 40 s to leave |
| [full-disk-read-passes-for-rollback](full-disk-read-passes-for-rollback.md) | A read without a commit could pass for a rollback |
| [gate-balancer-waits-behind-a-dead-group](gate-balancer-waits-behind-a-dead-group.md) | A client whose gateways had all gone tried its balancer too seldom |
| [gate-cut-off-gateway-keeps-phones](gate-cut-off-gateway-keeps-phones.md) | A gateway that has lost the bridges keeps its phones, unless a partner is better off |
| [gate-presence-forgets-cut-gateway](gate-presence-forgets-cut-gateway.md) | Presence called a connected user offline, once their gateway had been cut off from shard 0 for 30 s |
| [gate-revoke-ignores-gateways](gate-revoke-ignores-gateways.md) | A backend that reached only gateways could not revoke |
| [gateway-holds-watch-in-stall](gateway-holds-watch-in-stall.md) | Through a gateway, a watch that began during a stall got neither a head nor `stalled` |
| [gateways-cycle-devices-over-limit](gateways-cycle-devices-over-limit.md) | Gateways let a user's returning devices in to twice the limit, and then threw live ones off, again and again |
| [gateways-shed-user-within-limit](gateways-shed-user-within-limit.md) | When a phone changed its address, gateways sent its user's live devices away for 5 to 25 s |
| [gathering-holds-a-probe](gathering-holds-a-probe.md) | A busy leader kept a returning follower waiting |
| [given-up-post-drops-its-retry](given-up-post-drops-its-retry.md) | Once a stranded post was given up, its acknowledged retry was dropped uncounted by a later force |
| [given-up-reads-hold-the-loads](given-up-reads-hold-the-loads.md) | One user's given-up reads held up everybody's history |
| [go-deletion-waits-out-slow-mode](go-deletion-waits-out-slow-mode.md) | A Go deletion was told to wait out slow mode |
| [go-offline-post-fails-as-maybe-saved](go-offline-post-fails-as-maybe-saved.md) | A Go post that never left the device failed as maybe saved |
| [go-outbox-posts-as-the-next-user](go-outbox-posts-as-the-next-user.md) | A Go outbox saved one user's post as another's |
| [go-peer-slow-after-no-route](go-peer-slow-after-no-route.md) | A Go peer was slow to return after its dials had failed at once |
| [grants-bad-renewal-costs-posts](grants-bad-renewal-costs-posts.md) | A renewal that bridges had turned down cost a TypeScript client its stored posts |
| [grants-bad-renewal-denies-unasked](grants-bad-renewal-denies-unasked.md) | After a revocation and a bad renewal, a Go peer denied posts without asking its backend |
| [grants-ended-added-grant-denied-unasked](grants-ended-added-grant-denied-unasked.md) | A Go or HTTP peer denied the channel of an expired added grant without asking its backend |
| [grants-mixed-up-grant-takes-storage](grants-mixed-up-grant-takes-storage.md) | Another device's grant closed a TypeScript client, or took its new storage for good |
| [grants-nameless-renewal-drops-good-grant](grants-nameless-renewal-drops-good-grant.md) | A renewal that named no user cost a TypeScript client its good grant |
| [grants-second-ban-drops-post-unasked](grants-second-ban-drops-post-unasked.md) | A second revocation cost a TypeScript client a stored post while its backend was granting |
| [grants-typescript-lapse-is-silent](grants-typescript-lapse-is-silent.md) | TypeScript readers got no `stalled` while the grant had lapsed and the backend was down |
| [grants-unbanned-read-denied-unasked](grants-unbanned-read-denied-unasked.md) | A Go or HTTP peer denied history to a user whom the backend had let back into a channel |
| [half-deleted-spare-stalls-backup](half-deleted-spare-stalls-backup.md) | A spare that 0.8.0 had half deleted stalled a following backup after its upgrade |
| [healing-misjudges-leaving-and-small-bridges](healing-misjudges-leaving-and-small-bridges.md) | Healing overlooked a holder that was leaving, and a host that was too small |
| [healing-shuns-copy-with-empty-entries](healing-shuns-copy-with-empty-entries.md) | Healing never takes a bridge whose copy from before a force ends in an entry without records |
| [healing-takes-last-url](healing-takes-last-url.md) | Healing could leave browsers no bridge at all, for good |
| [healthy-start-reports-unavailable](healthy-start-reports-unavailable.md) | A healthy TypeScript start briefly reported `unavailable` |
| [higher-version-taken-for-newer-map](higher-version-taken-for-newer-map.md) | A map with a higher version is taken to have every earlier change |
| [history-across-rollback-passes-its-head](history-across-rollback-passes-its-head.md) | A history query that resumed across a rollback had messages from after its `until` |
| [history-denied-late](history-denied-late.md) | A Go peer's history was denied 12 s after its grant had ended |
| [hosts-file-drops-options](hosts-file-drops-options.md) | `network add` dropped a known bridge's URL and zone |
| [idle-connections-shut-out-cookies](idle-connections-shut-out-cookies.md) | Plain GETs at the web port shut out browsers with large cookies |
| [import-and-force](import-and-force.md) | A force in the middle of an import closed the network for good, or brought deleted text back |
| [import-forgets-keys-of-replaced-writes](import-forgets-keys-of-replaced-writes.md) | After a move to a new network, the repeat of a replaced write overwrites the later value |
| [import-keeps-old-epoch-of-value](import-keeps-old-epoch-of-value.md) | After an import, a cleared value returned at a restore, or stayed stranded for good |
| [import-refuses-true-export](import-refuses-true-export.md) | `import` refused a true export in which a user had more entries than the limit |
| [import-takes-repeated-names](import-takes-repeated-names.md) | An import took two messages with one ID or one send key |
| [inflating-frames-burst-memory](inflating-frames-burst-memory.md) | One user's malformed frames take a bridge far past its `--memory` |
| [input-held-follow-keeps-frame](input-held-follow-keeps-frame.md) | Padded requests for changes of state held 512 MB for each link |
| [input-listenings-outside-the-budget](input-listenings-outside-the-budget.md) | A seat's boards of signals were in no budget |
| [input-one-reader-starves-state](input-one-reader-starves-state.md) | One user's reads of state made other users' reads fail |
| [input-prefixes-multiply-memory](input-prefixes-multiply-memory.md) | One peer's followers made a bridge keep 120 copies of each write |
| [invalid-deletion-takes-effect](invalid-deletion-takes-effect.md) | A deletion that had ended as invalid could still remove a retry of its message |
| [invalid-writes-go-first](invalid-writes-go-first.md) | One user's invalid writes get most of the shard's other posts refused |
| [issuers-lead-lost-at-turn-of-period](issuers-lead-lost-at-turn-of-period.md) | An issuer's lead was not stored if it was seen just before a five-minute period ended |
| [jammed-trunks-delay-peers](jammed-trunks-delay-peers.md) | Deliveries are late when a queue grows on the way from the other bridges to one |
| [joins-over-budget-block-link](joins-over-budget-block-link.md) | A join that waits for its user's budget holds up the sends on its link |
| [keep-purge-outgrows-ample-disk](keep-purge-outgrows-ample-disk.md) | A purge needed a whole period's room, and without it filled the disk every 12 s |
| [keep-second-give-up-frees-held-key](keep-second-give-up-frees-held-key.md) | A second force that gave up damage freed the key that the first one held |
| [kept-refill-blocks-refill](kept-refill-blocks-refill.md) | The refill that a seat keeps after a force can leave no room for its next one |
| [key-reused-after-force-hides-doubt](key-reused-after-force-hides-doubt.md) | A TypeScript post that got `key_reused` after a force failed without `maybeSaved` |
| [kicked-watch-never-ends](kicked-watch-never-ends.md) | After a kick, a Go watch, listener or follower of state never ended while the backend failed |
| [killed-backup-restores-short](killed-backup-restores-short.md) | A killed following backup restored without its last posts, and without a word |
| [lab-clock-before-the-send](lab-clock-before-the-send.md) | The lab timed a slow delivery from before its post was sent, and its report could panic |
| [last-go-void-grants-end-stream-late](last-go-void-grants-end-stream-late.md) | A Go subscription reported a revocation after up to 10 s, if each new grant was different and still void |
| [last-ts-repeated-revoke-drops-posts](last-ts-repeated-revoke-drops-posts.md) | Three revocations a second apart cost a TypeScript client its posts, though the backend grants at every call |
| [last-ts-void-grants-never-denied](last-ts-void-grants-never-denied.md) | TypeScript never denied a revoked user's posts if each new grant was different and still void |
| [lasting-key-saved-after-pause](lasting-key-saved-after-pause.md) | A post that had failed as `key_reused` was saved by a leader that had been paused |
| [late-album-to-one-shard-jams-slow-uplink](late-album-to-one-shard-jams-slow-uplink.md) | On a slow uplink, pictures to one shard jammed a Go peer's sends |
| [late-tail-quiet-shards-delay-live](late-tail-quiet-shards-delay-live.md) | A tail's catch-up made live messages 10 s late if some shards were quiet |
| [late-ts-album-blocks-texts](late-ts-album-blocks-texts.md) | In TypeScript, pictures to one shard over a slow uplink were sent two or three times, and held texts up for a minute |
| [lead-closed-subscription-forgets-places](lead-closed-subscription-forgets-places.md) | After `Close`, a Go subscription's `Positions` and `Cursors` were empty |
| [lead-ready-without-a-start](lead-ready-without-a-start.md) | In TypeScript, `ready` resolved with no start fixed, for a subscription made in the handler of a stalled one |
| [lead-status-disarms-old-folder-guard](lead-status-disarms-old-folder-guard.md) | After `status`, an old list of issuers drops a colleague's without `--yes` |
| [lead-two-connection-lines-refused](lead-two-connection-lines-refused.md) | A WebSocket upgrade with two `Connection` lines got 400 |
| [leader-change-loses-alias](leader-change-loses-alias.md) | A post that was repeated across a change of leader could not be deleted by the ID of its ack |
| [leaders-double-upgrade-beside-lagging](leaders-double-upgrade-beside-lagging.md) | Two bridges that were upgraded from 0.3.0 at once stalled beside a third that needed a refill |
| [leaders-drain-hands-to-deposed](leaders-drain-hands-to-deposed.md) | A drain gave the shard to a bridge that had just been replaced for its narrow link |
| [leaders-narrow-first-seat-flaps](leaders-narrow-first-seat-flaps.md) | A first seat behind a narrow link got the lead back every 6 to 14 s |
| [leaders-stutter-never-backed](leaders-stutter-never-backed.md) | A leader that kept stalling for over a second never took a send again |
| [leads-K1-post-under-other-users-name](leads-K1-post-under-other-users-name.md) | After the upgrade from 0.1.0, one user's queued post was published under another's name |
| [leads-K2-old-and-new-client-share-folder](leads-K2-old-and-new-client-share-folder.md) | Today's client opened a folder that a 0.1.0 client held, and returned posts were lost |
| [leads-K5-replacement-trusts-rolled-back-host](leads-K5-replacement-trusts-rolled-back-host.md) | `network replace` trusted a rolled-back host, and saved messages vanished with no force |
| [leads-K5-two-data-folders-go-back](leads-K5-two-data-folders-go-back.md) | Two data folders that went back by under 5 s lost saved messages, with the witnesses in place |
| [leads-backup-lag-overstates-revocations](leads-backup-lag-overstates-revocations.md) | A following backup lacked a revocation that its lag covered |
| [leads-backup-without-mark](leads-backup-without-mark.md) | A backup that had lost its mark passed for a data folder |
| [leads-dropped-issuer-outlasts-hung-notes](leads-dropped-issuer-outlasts-hung-notes.md) | A dropped issuer's user went on while the leader's notes hung |
| [leads-eight-strangers-block-large-hellos](leads-eight-strangers-block-large-hellos.md) | Eight silent connections without a grant kept out large Hellos and map changes |
| [leads-emptied-disks-lose-erasures](leads-emptied-disks-lose-erasures.md) | Three disks that were emptied in turn lost a shard's erasures |
| [leads-empty-bodies-taken](leads-empty-bodies-taken.md) | `/v1/heads` took `{}` and `null`, and `/v1/events` took an empty cursor for the channel's start |
| [leads-empty-spare-ends-doubt](leads-empty-spare-ends-doubt.md) | An empty bridge ended two seats' doubt, and the only copy was deleted |
| [leads-false-proof-of-rollback](leads-false-proof-of-rollback.md) | A slow path and a freeze gave false proof of a rollback |
| [leads-force-all-passes-its-guard](leads-force-all-passes-its-guard.md) | `force all` forced running shards if the folder's map was ahead |
| [leads-force-brings-back-deleted-text](leads-force-brings-back-deleted-text.md) | A force brought deleted messages back, although the survivor's log had their deletions |
| [leads-force-from-deleted-backup-stops-shard](leads-force-from-deleted-backup-stops-shard.md) | A restored backup was deleted, and a force from it then stopped a running shard |
| [leads-force-prefers-seats-in-doubt](leads-force-prefers-seats-in-doubt.md) | A force took a seat in doubt, and discarded the only copy of saved posts |
| [leads-healing-deletes-copy-from-before-force](leads-healing-deletes-copy-from-before-force.md) | Idle copies were deleted or overwritten without a comparison |
| [leads-old-backup-escapes-empty-guard](leads-old-backup-escapes-empty-guard.md) | On a new host, a backup from before another bridge held the seat needed no `--empty` |
| [leads-one-user-fills-catch-up-places](leads-one-user-fills-catch-up-places.md) | One reader could hold all of a bridge's catch-up places, and lock out everyone's long reads |
| [leads-paused-machine-vouches-for-old-head](leads-paused-machine-vouches-for-old-head.md) | A seat whose machine had paused vouched for an old head |
| [leads-recovery-gives-up-what-it-has](leads-recovery-gives-up-what-it-has.md) | A force from a damaged only copy gave up, or misreported, more than it had to |
| [leads-removed-channel-lingers](leads-removed-channel-lingers.md) | A channel that was removed from a Go subscription could linger |
| [leads-replace-leaves-text-unannounced](leads-replace-leaves-text-unannounced.md) | `network replace` did not say to wipe a bridge that still had messages |
| [leads-requested-move-blocks-backups](leads-requested-move-blocks-backups.md) | A bridge that was copying a shard for `network move` refused to back up its other shards |
| [leads-returning-watcher-keeps-lost-id](leads-returning-watcher-keeps-lost-id.md) | A watcher that was away during a force kept an ID that no longer existed |
| [leads-revoked-grants-use-up-places](leads-revoked-grants-use-up-places.md) | Revoked added grants kept their places among the 60, so a later grant was refused |
| [ledger-force-after-election-no-reset](ledger-force-after-election-no-reset.md) | After a force whose survivor had died just after an election, a reader after another shard's ID got no `reset` |
| [ledger-second-lapse-denies-renewed-peer](ledger-second-lapse-denies-renewed-peer.md) | A Go peer whose grant lapsed twice within 30 s lost its subscriptions |
| [ledger-second-restore-no-reset](ledger-second-restore-no-reset.md) | After a second restore from a later backup, a reader kept lost messages and never got saved ones |
| [lifted-slow-mode-still-waits](lifted-slow-mode-still-waits.md) | After slow mode was lifted, some TypeScript posts sat out their whole wait |
| [limits-followers-collapse-after-a-kill](limits-followers-collapse-after-a-kill.md) | After one restart, the followers of a busy channel never caught up |
| [limits-followers-fall-behind-large-values](limits-followers-fall-behind-large-values.md) | Far from a channel's home, followers of large values fell behind without bound |
| [limits-refilled-seat-holds-state-reads](limits-refilled-seat-holds-state-reads.md) | A refilled seat held reads of a large channel's state until they failed |
| [limits-state-reads-pass-memory](limits-state-reads-pass-memory.md) | Prompt readers of state took a bridge to twice its memory |
| [links-narrow-leader-keeps-shard](links-narrow-leader-keeps-shard.md) | A leader behind an overloaded link kept its shards, and their posts failed beside two sound bridges |
| [links-picture-blocks-users-other-devices](links-picture-blocks-users-other-devices.md) | A slow picture held up the first text of its user's next device for 7 to 12 s |
| [links-ready-but-join-waits](links-ready-but-join-waits.md) | A stream was `ready` at once, and got nothing for 18 s while its join waited |
| [links-websockets-leak](links-websockets-leak.md) | Each WebSocket that ended without a close frame leaked, and unread pongs had no bound |
| [load-followers-reset-beside-old-seats](load-followers-reset-beside-old-seats.md) | During an upgrade from 0.9.0, followers of state were reset without a fault |
| [load-pictures-authors-hold-state-turn](load-pictures-authors-hold-state-turn.md) | Catching up on reactions to pictures held the turn for reads of state |
| [load-refused-listener-stays-deaf](load-refused-listener-stays-deaf.md) | A listener that a full seat had refused stayed deaf |
| [logged-post-not-handed-in](logged-post-not-handed-in.md) | A returning holder kept back a lost post that it had only logged |
| [long-absence-keeps-cleared-value](long-absence-keeps-cleared-value.md) | A bridge that returned after 35 days kept cleared values on its disk for over 10 minutes |
| [manual-grant-on-full-disk-succeeds](manual-grant-on-full-disk-succeeds.md) | Commands exited 0 when their output could not be written |
| [manual-low-disks-refuse-erase](manual-low-disks-refuse-erase.md) | Once a flood had made the disks low, nothing could be deleted |
| [manual-removed-limits-fill-the-map](manual-removed-limits-fill-the-map.md) | Removed channel limits filled the map, until no shard could be forced |
| [manual-restart-ends-slow-mode](manual-restart-ends-slow-mode.md) | Restarting one bridge ended every user's wait in slow mode |
| [manual-revoke-chases-its-own-clock](manual-revoke-chases-its-own-clock.md) | Beside a stalled shard, `shardline revoke` took 30 s, and voided grants issued after it began |
| [map-held-by-one-holder-is-lost](map-held-by-one-holder-is-lost.md) | One lost disk could undo a change that a vacated bridge had helped to allow |
| [map-names-no-holder](map-names-no-holder.md) | A shard was out of reach for good once the map named none of its holders |
| [maps-erase-misses-force-of-finished-shard](maps-erase-misses-force-of-finished-shard.md) | `erase` succeeded though a shard that it had finished was forced meanwhile |
| [maps-midrefill-force-drops-deletion](maps-midrefill-force-drops-deletion.md) | After a force from a seat in mid-refill, a deletion could never be delivered |
| [maps-reused-epoch-skips-erasure](maps-reused-epoch-skips-erasure.md) | A force that was given up took its erasures with it |
| [maps-thawed-leader-outlives-erasure](maps-thawed-leader-outlives-erasure.md) | A force from a thawed leader saved posts that a user made after being revoked and erased |
| [mark-all-read-stalls-shard](mark-all-read-stalls-shard.md) | "Mark all as read" holds up a shard's posts for seconds |
| [marks-late-added-bridge-stops-nothing](marks-late-added-bridge-stops-nothing.md) | An added bridge that answered late did not stop a shard that was rolled back |
| [mended-table-empties-entry](mended-table-empties-entry.md) | A force whose survivor mended a bad block from a later copy left an entry empty |
| [mending-brings-back-swept-records](mending-brings-back-swept-records.md) | A mending brought expired records back to the disk |
| [mismatched-certificate-stops-bridge](mismatched-certificate-stops-bridge.md) | A certificate that did not match its key ended the bridge at its next start |
| [mobile-forgets-with-each-peer](mobile-forgets-with-each-peer.md) | The mobile client forgot what its last peer knew |
| [mobile-listener-repeats-signals](mobile-listener-repeats-signals.md) | A mobile listener heard the same signal again at each return from the background |
| [mobile-old-posts-after-one-bridge-returns](mobile-old-posts-after-one-bridge-returns.md) | After one bridge had returned, a new mobile subscription got old posts |
| [mobile-old-posts-between-two-stalls](mobile-old-posts-between-two-stalls.md) | A mobile subscription after a stall got every post since an earlier stall |
| [move-and-rollback-lose-message](move-and-rollback-lose-message.md) | A move and one host that went back lost an acknowledged message |
| [move-held-key-misses-rewritten-id](move-held-key-misses-rewritten-id.md) | After a move, the repeat of a write that a force had stranded overwrites the newer value if it names the new ID |
| [moved-watcher-gets-deleted-preview](moved-watcher-gets-deleted-preview.md) | A watcher that changed its bridge could be shown a text that had long been deleted |
| [mtu-hole-stalls-clients](mtu-hole-stalls-clients.md) | A path that silently drops full-size packets stopped all deliveries |
| [narrow-link-vacates-waiting-seat](narrow-link-vacates-waiting-seat.md) | A seat that was catching up behind a narrow link was vacated, and sent its entries again |
| [network-made-again-with-old-key](network-made-again-with-old-key.md) | A network that is made again with its old key takes over the old one's retention |
| [new-host-forgets-disconnect](new-host-forgets-disconnect.md) | A new tab that took over from a frozen host undid the device's `disconnect()` |
| [new-subscription-silent-in-lapse](new-subscription-silent-in-lapse.md) | A TypeScript subscription that begins while its backend is down is not told so |
| [notes-read-only-are-not-read](notes-read-only-are-not-read.md) | Notes that had become read-only were not read |
| [notifier-ignores-reset-and-expired](notifier-ignores-reset-and-expired.md) | The notifier example ignored `reset` and `expired` |
| [numeric-jti-spoils-grant](numeric-jti-spoils-grant.md) | A grant or revocation with a numeric `jti` or `iss` was malformed |
| [offline-write-dropped-as-too-old](offline-write-dropped-as-too-old.md) | A TypeScript write that was never sent was dropped as too old to repeat |
| [old-bridge-saves-erased-repeat](old-bridge-saves-erased-repeat.md) | A force during an upgrade brought erased and expired posts back |
| [old-leader-takes-repeat-from-before-restore](old-leader-takes-repeat-from-before-restore.md) | A leader of 0.8.3 takes a repeat from before a restore |
| [old-list-relists-dropped-range](old-list-relists-dropped-range.md) | An old list brought back a dial range that a colleague had dropped |
| [old-release-map-ends-wait-for-lost-map](old-release-map-ends-wait-for-lost-map.md) | A higher map that release 0.7.0 had signed in an old folder passed for a lost one |
| [one-lost-probe-ends-idle-link](one-lost-probe-ends-idle-link.md) | One lost probe ended an idle link between peers |
| [open-send-saved-as-the-next-user](open-send-saved-as-the-next-user.md) | An open send was saved as the next user's |
| [operator-N2-cut-off-bridges-ack-lost-posts](operator-N2-cut-off-bridges-ack-lost-posts.md) | Bridges that a force unseated went on acknowledging posts, which were then lost without a choice |
| [operator-N3-upgrade-takes-old-retention](operator-N3-upgrade-takes-old-retention.md) | Bridges that lost their map files at an upgrade deleted messages by an old retention |
| [operator-N37-backup-panics-bridge](operator-N37-backup-panics-bridge.md) | A disk that failed during a backup ended the bridge with a panic |
| [operator-aborted-upgrade-wrecks-stores](operator-aborted-upgrade-wrecks-stores.md) | Going back after an upgrade was cut short made bridges set their databases aside |
| [operator-backup-success-but-empty](operator-backup-success-but-empty.md) | `backup` printed success for a folder that the bridge then emptied |
| [operator-check-passes-full-newcomer](operator-check-passes-full-newcomer.md) | `network check` passed with an added bridge's disk full, and `replace` retired a sound bridge for it |
| [operator-check-passes-shards-cut](operator-check-passes-shards-cut.md) | `network check` passed while no message could cross between two shards |
| [operator-crash-when-survivor-has-left](operator-crash-when-survivor-has-left.md) | A bridge with a copy from before a force crashed when it took the survivor's seat |
| [operator-cut-force-with-move-cannot-repeat](operator-cut-force-with-move-cannot-repeat.md) | A force with `--move` could not be repeated once it was cut short |
| [operator-cut-table-loses-posts-that-log-has](operator-cut-table-loses-posts-that-log-has.md) | A restore with a table cut short gave up posts that its log had |
| [operator-damaged-backup-restores-short](operator-damaged-backup-restores-short.md) | A backup with one bad bit in its manifest restored short, and nothing said so |
| [operator-damaged-revocation-lets-user-back](operator-damaged-revocation-lets-user-back.md) | A flipped bit in the folder's revocations let a banned user back after a restore |
| [operator-empty-seat-keeps-damaged-data](operator-empty-seat-keeps-damaged-data.md) | A bridge that had started afresh with a map from before a force never deleted damaged data |
| [operator-erase-crawls-in-limited-channel](operator-erase-crawls-in-limited-channel.md) | `erase` went at the pace of a channel's own limit, and used it up |
| [operator-erase-held-to-user-limit](operator-erase-held-to-user-limit.md) | `erase` was held to one user's limit of posts, and to a flooded channel's bytes |
| [operator-erasure-dated-ahead-deletes-later-posts](operator-erasure-dated-ahead-deletes-later-posts.md) | An `erase` under clocks that were ahead made a later force delete the user's new posts |
| [operator-expiring-deletions-stall-shard](operator-expiring-deletions-stall-shard.md) | Under retention, moving seats multiplied an expired tombstone until the shard stalled |
| [operator-follow-leaves-out-half-copied-shard](operator-follow-leaves-out-half-copied-shard.md) | `backup --follow` let you leave out a half-copied shard |
| [operator-follow-ready-with-missing-table](operator-follow-ready-with-missing-table.md) | A following backup that had lost a table's file stayed ready |
| [operator-force-chooses-between-histories](operator-force-chooses-between-histories.md) | Beside doubts, a force chose between two histories |
| [operator-force-gives-up-what-a-damaged-seat-can-read](operator-force-gives-up-what-a-damaged-seat-can-read.md) | A force gave up messages that another damaged seat could read |
| [operator-force-goes-on-without-revocations](operator-force-goes-on-without-revocations.md) | A force that could not give the folder's revocations or erasures went on |
| [operator-fork-trusts-retired-key](operator-fork-trusts-retired-key.md) | Bridges that knew of a fork went on trusting a key that the other side had retired |
| [operator-healing-overrides-replace](operator-healing-overrides-replace.md) | Healing overrode `network replace`, which then failed |
| [operator-healing-reseats-bridge-being-replaced](operator-healing-reseats-bridge-being-replaced.md) | Healing gave seats back to a bridge that `network replace` was about to retire |
| [operator-interrupted-change-stays-pending](operator-interrupted-change-stays-pending.md) | An interrupted change of the map stayed pending unseen, and `rebalance` then reported success |
| [operator-kept-keys-vouch-for-lost-history](operator-kept-keys-vouch-for-lost-history.md) | A damaged survivor filled its holes with posts that an earlier force had cut off |
| [operator-move-beside-full-disk-stalls](operator-move-beside-full-disk-stalls.md) | With one bridge's disk full, `rebalance` moved a sound seat and stalled the shard |
| [operator-old-backup-changes-counts](operator-old-backup-changes-counts.md) | Restoring a backup from before the upgrade gave the same `seq` another count of posts |
| [operator-old-tool-hides-dropped-issuer](operator-old-tool-hides-dropped-issuer.md) | A fork trusted a dropped issuer again if 0.3.0's tool had signed one of the maps |
| [operator-older-leader-excuses-failed-erasure](operator-older-leader-excuses-failed-erasure.md) | During an upgrade, `network check` passed though a repeat of an erasure had failed |
| [operator-pending-force-goes-out-with-minority](operator-pending-force-goes-out-with-minority.md) | A force that had reached no bridge went out with `add`, `publish` or another force while most bridges were down |
| [operator-reconcile-acts-without-yes](operator-reconcile-acts-without-yes.md) | `network reconcile` overwrote the folder's map without `--yes` |
| [operator-reconcile-drops-force-that-ran](operator-reconcile-drops-force-that-ran.md) | `reconcile --yes` dropped a force that had run, on the word of one unseated bridge |
| [operator-reconcile-misses-retired-bridges-fork](operator-reconcile-misses-retired-bridges-fork.md) | `reconcile` said "the map has not forked" while a retired bridge ran with a rival map |
| [operator-recovered-post-loses-its-state](operator-recovered-post-loses-its-state.md) | A post that was recovered a second time could come back without its state |
| [operator-refills-of-many-seats-never-end](operator-refills-of-many-seats-never-end.md) | A bridge with many seats on a narrow link never refilled |
| [operator-repeated-replace-misleads](operator-repeated-replace-misleads.md) | Repeating an interrupted `replace` of a dead bridge said only that the map has no such bridge |
| [operator-replace-keeps-old-copy](operator-replace-keeps-old-copy.md) | A running bridge that was replaced never deleted its copy of the messages |
| [operator-restart-on-narrow-link-never-catches-up](operator-restart-on-narrow-link-never-catches-up.md) | A bridge on a narrow link never caught up after a plain restart |
| [operator-restore-expires-by-undone-retention](operator-restore-expires-by-undone-retention.md) | A restored backup expired by a retention that had been undone |
| [operator-restore-expires-given-erasure](operator-restore-expires-given-erasure.md) | A restore that undid a retention brought deleted and erased messages back |
| [operator-restore-takes-older-backup](operator-restore-takes-older-backup.md) | A restore from two backups began from the older, and erased the newer |
| [operator-restore-undoes-revocations](operator-restore-undoes-revocations.md) | A restore let revoked users back in, without a word |
| [operator-restore-wipes-sound-shards](operator-restore-wipes-sound-shards.md) | The documented restore of one shard rolled every other shard back too |
| [operator-restored-copy-acks-unwritten-posts](operator-restored-copy-acks-unwritten-posts.md) | A restored copy that was ahead of its shard acknowledged posts that it never wrote |
| [operator-revoke-prefix-bans-nothing](operator-revoke-prefix-bans-nothing.md) | `revoke --channel 'club/*'` succeeded and left the user in every club |
| [operator-revoke-skips-running-shard](operator-revoke-skips-running-shard.md) | `revoke` succeeded while a running shard had not saved it, and the user went on posting there |
| [operator-rollback-undoes-noted-erasure](operator-rollback-undoes-noted-erasure.md) | After an unseen rollback, an erased user's text is back, and `network check` passes |
| [operator-seatless-backup-succeeds](operator-seatless-backup-succeeds.md) | `backup` of a bridge without seats said "backed up" |
| [operator-second-replace-succeeds-for-wrong-bridge](operator-second-replace-succeeds-for-wrong-bridge.md) | The loser of two `network replace` commands exited 0, though its bridge got no seat |
| [operator-stop-waits-for-backup](operator-stop-waits-for-backup.md) | A bridge that was stopped during a backup stayed until the copy ended |
| [ops-check-skips-erasures-beside-a-fault](ops-check-skips-erasures-beside-a-fault.md) | `network check` repeated no erasures while anything else was at fault |
| [ops-erasure-note-blocks-upgrade](ops-erasure-note-blocks-upgrade.md) | After `erase` and a force on bridges of 0.4.0, `network check` blocked the upgrade |
| [ops-unmarked-files-lock-out-sound-shard](ops-unmarked-files-lock-out-sound-shard.md) | One bridge that was down at the first start after 0.4.0 locked every peer out |
| [orphans-offered-their-own-subtrees](orphans-offered-their-own-subtrees.md) | A bridge hung an orphaned relay below its own children, or too deep |
| [overload-large-sidebar-escapes-audience](overload-large-sidebar-escapes-audience.md) | A user's 65th channel counted toward no audience |
| [page-calls-waiting-post-unsent](page-calls-waiting-post-unsent.md) | Closing a second tab made the chat page show a waiting post as not sent |
| [page-counts-and-blank-channel](page-counts-and-blank-channel.md) | The chat page took deletion records for messages |
| [page-counts-scrolling-and-deleted-text](page-counts-scrolling-and-deleted-text.md) | The chat page showed deleted text and wrong counts, and stopped scrolling at deletions |
| [page-double-click-deletes-two](page-double-click-deletes-two.md) | On the chat page, a double click on Delete also deleted the message above |
| [page-first-fixes-resent-and-fought](page-first-fixes-resent-and-fought.md) | The first form of the page's fixes sent a cancelled edit, and fought with an older page |
| [page-keeps-deleted-text-after-force](page-keeps-deleted-text-after-force.md) | After a force, the chat page kept text that was deleted in a closed channel |
| [page-loses-denied-post](page-loses-denied-post.md) | The chat page lost the text of a post that was denied later |
| [page-marker-never-learns-count](page-marker-never-learns-count.md) | The chat page counted deletions as unread |
| [page-name-and-double-click](page-name-and-double-click.md) | The chat page forgot a chosen name, and a double click passed its question |
| [page-notices-and-narrow-editor](page-notices-and-narrow-editor.md) | The chat page's notices were for programmers, and its editor did not fit a phone |
| [page-shows-old-text-as-current](page-shows-old-text-as-current.md) | The chat page showed an edited-away text as current, and hid edits that were waiting |
| [page-uncounted-marker-counts-deletions](page-uncounted-marker-counts-deletions.md) | The chat page counted deletions as unread behind a marker that had no count (N16) |
| [paused-tab-misses-messages](paused-tab-misses-messages.md) | A tab that had been paused reordered other tabs' posts |
| [peers-frozen-bridge-delays-tail-denial](peers-frozen-bridge-delays-tail-denial.md) | With its primary frozen, a lapsed Go peer's tail was denied after 11 to 13 s |
| [peers-pause-in-appeal-denies](peers-pause-in-appeal-denies.md) | A Go peer that was suspended for 5 to 10 s just after its grant's end was denied 3 s after it woke |
| [peers-tail-burst-delays-live](peers-tail-burst-delays-live.md) | A burst in many shards made a tailing peer's live messages 9 to 12 s late at 2 Mbit/s |
| [peers-ts-pause-triples-picture](peers-ts-pause-triples-picture.md) | On a slow uplink with a large buffer, TypeScript sends an album's first picture three times |
| [phones-K4-order-across-restart](phones-K4-order-across-restart.md) | A TypeScript client's post was saved behind one of its next run |
| [phones-cancel-in-listener-publishes](phones-cancel-in-listener-publishes.md) | A post that was cancelled from the `post` listener was published, and the next one was never sent |
| [phones-cancel-keeps-slow-mode-wait](phones-cancel-keeps-slow-mode-wait.md) | What was behind a cancelled post sat out that post's whole wait |
| [phones-cancel-then-close](phones-cancel-then-close.md) | `cancel` followed at once by `close` was rejected as `closed`, yet removed the post |
| [phones-chdir-loses-posts](phones-chdir-loses-posts.md) | A FileStorage opened by a relative path lost posts after `chdir`, and overwrote another storage |
| [phones-damaged-map-costs-outbox](phones-damaged-map-costs-outbox.md) | One flipped bit in FileStorage's cached map cost the device's key and its unsent posts |
| [phones-dials-shut-the-door](phones-dials-shut-the-door.md) | A crowd of phones dialled so often that its bridges had no time to let it in |
| [phones-dropped-issuer-drops-outbox](phones-dropped-issuer-drops-outbox.md) | Dropping an issuer made the TypeScript client give up stored posts |
| [phones-false-bound-kills-process](phones-false-bound-kills-process.md) | `history` with `before: false` threw where no app could catch it |
| [phones-full-disk-cancel-lands-behind](phones-full-disk-cancel-lands-behind.md) | A post that was cancelled on a full disk was published by the next start, behind later posts |
| [phones-full-disk-repeats-events](phones-full-disk-repeats-events.md) | After a moment of full disk, subscribing again repeated messages |
| [phones-history-before-lost-message](phones-history-before-lost-message.md) | After a restore, `history({ before: message })` returned messages that were saved after that message |
| [phones-many-subscriptions-hold-picture](phones-many-subscriptions-hold-picture.md) | With 2,000 subscriptions, a post of 10 KB waited 9 s after each connection |
| [phones-resubscribe-in-handler-hangs](phones-resubscribe-in-handler-hangs.md) | A handler that closed its subscription, subscribed again and awaited `ready` hung its channel |
| [phones-rollback-delivers-lost-messages](phones-rollback-delivers-lost-messages.md) | After a rollback's `reset`, the TypeScript client delivered lost messages in place of the real ones |
| [phones-rollback-stale-head](phones-rollback-stale-head.md) | After a rollback, a running TypeScript client stored no messages and read in an endless loop |
| [phones-silent-name-server](phones-silent-name-server.md) | With the first of two name servers silent, the client under Node never connected |
| [phones-stale-denial-ends-subscription](phones-stale-denial-ends-subscription.md) | An old join's denial ended a new subscription that a fresh grant allowed |
| [phones-standby-without-pass](phones-standby-without-pass.md) | A TypeScript client whose first welcome was slow lost its place in a full shard at its first failover |
| [phones-watch-silent-on-deaf-bridge](phones-watch-silent-on-deaf-bridge.md) | A channel that was added on a deaf bridge got no event for 35 s |
| [post-after-sleep-given-up](post-after-sleep-given-up.md) | A TypeScript post that was written just after a sleep was given up as expired |
| [postponed-post-has-no-alias](postponed-post-has-no-alias.md) | A post that a force had saved at the present time could not be deleted by the ID of its ack |
| [prefix-expiry-goes-untold](prefix-expiry-goes-untold.md) | An export ended whole, and a tail was not told, after a prefix's retention had overtaken it |
| [prefix-force-invents-deletions](prefix-force-invents-deletions.md) | Under a prefix's retention, a force from a `damaged-N` folder saved deletions of posts that had only expired |
| [prefix-tombstone-drops-later-post](prefix-tombstone-drops-later-post.md) | Under a prefix's retention, a force dropped an acknowledged post if an expired, deleted one had its key and text |
| [proxy-hides-dead-bridge](proxy-hides-dead-bridge.md) | Behind a TCP proxy, a dead bridge's seat is vacated only after 30 s |
| [purge-costs-other-messages](purge-costs-other-messages.md) | Purging a `damaged-N` folder cost messages that nobody had deleted |
| [purged-salt-lets-failed-send-pass](purged-salt-lets-failed-send-pass.md) | A send that had failed could pass in the replay of a purged folder |
| [queued-reads-fail-behind-empty-answers](queued-reads-fail-behind-empty-answers.md) | Reads that waited for a place failed while others were being answered |
| [quick-force-discards-second-history](quick-force-discards-second-history.md) | A force just after a second history returns discards it, and reports no loss |
| [quiet-bridge-stalls-behind-vanished-callers](quiet-bridge-stalls-behind-vanished-callers.md) | A quiet bridge holds all writes and handshakes behind peers that acknowledge nothing |
| [raft-overwrites-logged-post](raft-overwrites-logged-post.md) | After a rollback that nobody noticed, Raft overwrote the last copy of a post |
| [read-error-deletes-orphaned-tables](read-error-deletes-orphaned-tables.md) | Reads that failed at a start made a bridge with a cut manifest delete sound tables |
| [read-error-makes-force-give-up-sound-posts](read-error-makes-force-give-up-sound-posts.md) | Reads that failed during a force made it give up posts that lay sound on the disk |
| [read-error-passes-for-sifted](read-error-passes-for-sifted.md) | Reads that failed for a few seconds made a bridge delete the only copy of saved posts |
| [read-fails-in-two-elections](read-fails-in-two-elections.md) | A read of several shards failed for one that elected twice |
| [read-waits-for-a-cut-off-bridges-beat](read-waits-for-a-cut-off-bridges-beat.md) | A read took over 2.5 s on a bridge that was cut off from the others |
| [readers-behind-chain-breaks](readers-behind-chain-breaks.md) | A send that failed by itself broke a `Behind` chain, so the next overtook a refused one |
| [readers-deletion-starts-slow-mode](readers-deletion-starts-slow-mode.md) | After a change of leader, a deletion counted as a post in slow mode |
| [readers-export-ends-whole-after-expiry](readers-export-ends-whole-after-expiry.md) | `export` printed its end line after retention had overtaken it |
| [readers-grant-file-replaced-unread](readers-grant-file-replaced-unread.md) | A grant that was replaced shortly before its end was not read, and streams ended `denied` |
| [readers-history-reset-leaves-hole](readers-history-reset-leaves-hole.md) | History said `reset` to 0 and answered from the middle, so a poller lost saved messages |
| [readers-last-ignores-newest](readers-last-ignores-newest.md) | `Last(n).Newest(k)` brought all n if n was at most 1,000 |
| [readers-repeated-delete-floods-channel](readers-repeated-delete-floods-channel.md) | Each repeat of a deletion saved another record |
| [readers-stalled-retries-use-read-budget](readers-stalled-retries-use-read-budget.md) | A peer's own retries for stalled channels use up its user's read limit |
| [readers-tails-evict-each-other](readers-tails-evict-each-other.md) | Eight tails that catch up through one bridge get a twentieth of what four get |
| [readers-wide-stream-id-too-long](readers-wide-stream-id-too-long.md) | A wide stream begins behind the documented nginx recipe, but cannot resume there |
| [reads-queued-read-fails-at-first-fault](reads-queued-read-fails-at-first-fault.md) | A Go read that has queued for 12 s fails at its first setback |
| [ready-metric-ignores-certificate](ready-metric-ignores-certificate.md) | `shardline_ready` stayed 1 while a bridge had no certificate |
| [receipts-are-checked-one-by-one](receipts-are-checked-one-by-one.md) | A burst of signed receipts held up the frames behind it |
| [record-K19-down-and-restart-stalls](record-K19-down-and-restart-stalls.md) | One bridge down while a second restarts stalls the shard, with two sound disks up (K19) |
| [record-K24-flooder-gets-others-refused](record-K24-flooder-gets-others-refused.md) | One user who floods many channels gets light users refused (K24) |
| [record-K4-order-across-restart](record-K4-order-across-restart.md) | A Go peer's post was saved behind one of its next run |
| [record-bad-renewal-in-hello-ends-watches](record-bad-renewal-in-hello-ends-watches.md) | A bad renewal that was first shown in a Hello ended every watch |
| [record-busy-locked-out-peer-refuses](record-busy-locked-out-peer-refuses.md) | A locked-out peer that posted often refused its posts after 12 s |
| [record-erase-across-force-keeps-text](record-erase-across-force-keeps-text.md) | An `erase` that a force overtook succeeded, and left the user's text for good |
| [record-erase-misses-queued-posts](record-erase-misses-queued-posts.md) | In an overloaded shard, `erase` succeeded and left some of the user's posts |
| [record-far-bridge-cut-late](record-far-bridge-cut-late.md) | Over 280 ms round trips, a bridge that was cut off from the others made delivery take 5 to 8 s |
| [record-force-breaks-complete-until](record-force-breaks-complete-until.md) | After a force, a message could appear before a `complete_until`, and a reader by time missed it |
| [record-force-of-running-shard-loses-acks](record-force-of-running-shard-loses-acks.md) | A force of a running shard lost acknowledged posts that its other survivors had |
| [record-grant-added-twice-never-denied](record-grant-added-twice-never-denied.md) | A revoked user was never denied if the callback's grant had also been added |
| [record-late-goodbye-denies-renewed-peer](record-late-goodbye-denies-renewed-peer.md) | A goodbye for an old grant ended the subscriptions of a peer that had renewed |
| [record-pauses-set-retention-back](record-pauses-set-retention-back.md) | Each short pause of a bridge set a quiet shard's retention back |
| [record-reconnect-pushes-out-added-grants](record-reconnect-pushes-out-added-grants.md) | After a reconnection, renewals pushed added grants off the link |
| [record-restore-backdates-erasure](record-restore-backdates-erasure.md) | A restore saved an erasure's deletions in the past |
| [record-restore-brings-back-expired](record-restore-brings-back-expired.md) | A restore served expired messages again, for as long as the backup was old |
| [record-restore-tails-deleted-text](record-restore-tails-deleted-text.md) | After a restore under retention, a tail got the text of a deleted post |
| [record-retention-hides-reset](record-retention-hides-reset.md) | Under retention, a reader of a message that a force had lost got no `reset` |
| [record-retention-resets-to-start](record-retention-resets-to-start.md) | Under retention, one force reset an absent reader to the channel's start |
| [record-tail-skips-revived-value](record-tail-skips-revived-value.md) | A tail or a follower of state missed a value that a force or a rollback made current again |
| [record-ts-cancelled-post-overtaken](record-ts-cancelled-post-overtaken.md) | A repeated key lifted a cancelled post's barrier, so a TypeScript client's posts were saved out of order |
| [record-ts-denied-delete-holds-posts](record-ts-denied-delete-holds-posts.md) | A deletion that was denied during a bridge's fault held up or gave up the channel's posts |
| [record-ts-repeats-stall-posts](record-ts-repeats-stall-posts.md) | Every repeated key in a TypeScript outbox stopped the posts behind it for a round |
| [record-ts-second-ban-never-denied](record-ts-second-ban-never-denied.md) | A TypeScript user who was revoked in two channels was denied in only one |
| [record-two-bad-renewals-lose-good-grant](record-two-bad-renewals-lose-good-grant.md) | Two bad renewals with no link cost a Go peer its good grant |
| [record-unbanned-post-denied-unasked](record-unbanned-post-denied-unasked.md) | A revoked user whom the backend had let back in had a post denied |
| [recover-erase-misses-recovering-post](recover-erase-misses-recovering-post.md) | `erase` beside `network recover` left some of the posts served |
| [recover-holds-all-stranded-posts](recover-holds-all-stranded-posts.md) | `network recover` held every bridge's stranded posts in memory |
| [recovered-write-undoes-later-clearing](recovered-write-undoes-later-clearing.md) | `network recover` brought back a value that a later write had cleared in a lower epoch |
| [recovery-drops-channels-without-heads](recovery-drops-channels-without-heads.md) | A recovery dropped whole channels that other seats had |
| [recovery-fork-drops-added-issuer](recovery-fork-drops-added-issuer.md) | A fork of the map locks out the users of an issuer that an older release had added |
| [recovery-older-map-wrong-port](recovery-older-map-wrong-port.md) | A bridge that is given an older map listens at that map's port |
| [recovery-stale-force-goes-out-unasked](recovery-stale-force-goes-out-unasked.md) | A force that had reached no bridge went out later, unnamed, and lost messages that were saved since |
| [refill-damage-costs-the-store](refill-damage-costs-the-store.md) | Under retention, damage in a refill cost the bridge all its data |
| [refounded-epoch-reuses-term](refounded-epoch-reuses-term.md) | An epoch that was begun again could use a term twice |
| [refused-note-passes-for-read-only-folder](refused-note-passes-for-read-only-folder.md) | `erase` and `revoke` took any refused permission for a read-only folder |
| [refused-post-saved-by-force](refused-post-saved-by-force.md) | A force saved a post that its sender had reported as refused |
| [regress-far-cut-late-with-jitter](regress-far-cut-late-with-jitter.md) | After a route grew longer, cutting one bridge off made deliveries late |
| [relays-make-a-peer-rest](relays-make-a-peer-rest.md) | Two parents that lie about their clocks can make a peer rest |
| [relays-miss-a-late-ban](relays-miss-a-late-ban.md) | Relays were not told of a late ban, or forgot a ban before its user's tickets ended |
| [relief-sinks-full-bridges](relief-sinks-full-bridges.md) | A full bridge's peers were called to one that was just as full |
| [repeat-about-other-id-overwrites](repeat-about-other-id-overwrites.md) | The repeat of a saved write overwrote a newer value, if it named another ID of its message |
| [repeat-republishes-deleted-post](repeat-republishes-deleted-post.md) | A sender's repeat can publish a deleted post again |
| [repeated-clears-stall-shard](repeated-clears-stall-shard.md) | A burst of clears of one entry stalls all three seats |
| [repeated-force-loses-last-posts](repeated-force-loses-last-posts.md) | A repeated force gave up the last posts of a running shard, and a preview called some lost that were not |
| [repeats-clients-guess-order-of-writes](repeats-clients-guess-order-of-writes.md) | Repeated writes to state were acknowledged and dropped, or overwrote newer ones |
| [repeats-go-cancel-denies-saved-post](repeats-go-cancel-denies-saved-post.md) | The Go outbox's `Cancel` said "not saved" for posts that were in the channel |
| [repeats-invalid-write-lands-later](repeats-invalid-write-lands-later.md) | A write that had failed as invalid was saved later, over a newer value |
| [repeats-pay-limits-again](repeats-pay-limits-again.md) | After a force, a sender's repeats pay slow mode and its rate a second time |
| [repeats-restart-loses-order-of-writes](repeats-restart-loses-order-of-writes.md) | After a Go or HTTP peer's restart, the repeat of an unsaved write overwrote a later one |
| [repeats-same-key-for-many-users](repeats-same-key-for-many-users.md) | A backend that sent one payload under one key for over 700 users got `key_deleted` for its own repeats |
| [repeats-that-stay-out-hold-up-sends](repeats-that-stay-out-hold-up-sends.md) | Expired and erased posts held up their sender's next one after a force |
| [replace-waits-for-a-purges-rest](replace-waits-for-a-purges-rest.md) | A purge that had waited for its disk put the next off by up to two minutes |
| [reports-compressing-proxy-holds-events](reports-compressing-proxy-holds-events.md) | Behind a proxy that compresses, an event stream delivered nothing |
| [reports-expired-posts-stay-unread](reports-expired-posts-stay-unread.md) | The chat page could not clear the count of posts that had expired |
| [reports-gateway-frame-limit-jams-client](reports-gateway-frame-limit-jams-client.md) | Behind a gateway with a frame limit, one large post jammed a TypeScript client |
| [reports-healing-strands-browsers](reports-healing-strands-browsers.md) | Healing left a shard one bridge that browsers could reach |
| [reports-history-crawls-behind-queue](reports-history-crawls-behind-queue.md) | Once round trips passed 1.5 s, history came at under 40 kbit/s |
| [reports-idle-hung-disk-passes-safe-to-stop](reports-idle-hung-disk-passes-safe-to-stop.md) | `/safe-to-stop` said 200 beside a hung disk in a quiet shard |
| [reports-next-server-never-connects](reports-next-server-never-connects.md) | In a Next.js 15 production build, the client never connected from the server |
| [reports-nginx-recipe-refuses-post](reports-nginx-recipe-refuses-post.md) | Behind the documented nginx recipe, a page's `POST /v1/events` was refused as foreign |
| [reports-node-far-dual-stack-never-connects](reports-node-far-dual-stack-never-connects.md) | Under Node, a far client with only IPv4 never reached bridges that have both families |
| [reports-partial-webcrypto-cannot-open](reports-partial-webcrypto-cannot-open.md) | With a `crypto.subtle` that lacks Ed25519, the client could not open |
| [reports-polyfill-cannot-resume](reports-polyfill-cannot-resume.md) | With `event-source-polyfill`, a stream ended for good at its first reconnection |
| [reports-scratch-map-undoes-changes](reports-scratch-map-undoes-changes.md) | Bridges whose map's folder did not last went back to an old map |
| [reports-slow-uplink-resends-for-ever](reports-slow-uplink-resends-for-ever.md) | On a very slow uplink, a large post was uploaded again and again |
| [resaved-post-cannot-prove-repeat](resaved-post-cannot-prove-repeat.md) | A device cannot prove its repeat of a deleted post that was saved again after a force |
| [restart-beside-vacancy-takes-slow-clock](restart-beside-vacancy-takes-slow-clock.md) | One slow clock could set a shard's time after a restart beside a vacant seat |
| [restore-change-keeps-check-from-revoking](restore-change-keeps-check-from-revoking.md) | A change of the map kept the first check from giving its folder's revocations |
| [restore-repeated-force-resets-too-far](restore-repeated-force-resets-too-far.md) | After a restore's force was cut short and repeated, a reader is reset to its channel's start |
| [restore-serves-deleted-recovered-post](restore-serves-deleted-recovered-post.md) | A restore under a longer retention served a deleted post for good, if that post had been recovered |
| [restore-trace-damages-older-seat](restore-trace-damages-older-seat.md) | A trace made a seat of an earlier release set its sound database aside |
| [restore-trace-leaves-text-in-former-seat](restore-trace-leaves-text-in-former-seat.md) | A former seat kept deleted text of which it had only the trace |
| [restore-trace-misses-first-copy-of-retry](restore-trace-misses-first-copy-of-retry.md) | Deleted text is served during a slow search, if a trace of 0.8.2 or 0.8.3 arrives only after the force |
| [retried-post-left-out-of-repeats](retried-post-left-out-of-repeats.md) | A device does not repeat a post that another device's attempt had saved |
| [return-gets-deleted-text](return-gets-deleted-text.md) | A TypeScript client that returned could get the text of a post that had been deleted |
| [return-takes-unchecked-run](return-takes-unchecked-run.md) | A TypeScript client that returned after a rollback kept lost messages, and got no reset |
| [reused-key-holds-later-posts](reused-key-holds-later-posts.md) | A reused key with a lost attempt held a TypeScript sender's later posts for 15 s |
| [review-drain-ignores-sigint](review-drain-ignores-sigint.md) | A draining bridge ignored SIGINT, if a script had started it in the background |
| [review-failed-sync-in-copy-hangs-bridge](review-failed-sync-in-copy-hangs-bridge.md) | A sync that failed during a copy hung the bridge for good |
| [review-lost-syn-ack-freezes-bridge](review-lost-syn-ack-freezes-bridge.md) | One caller's lost SYN-ACK later stopped all of a bridge's writes |
| [review-state-answer-outgrows-frame](review-state-answer-outgrows-frame.md) | A burst of state closed a follower's connection, or held up its posts |
| [review-upgrade-with-spare-exits](review-upgrade-with-spare-exits.md) | A bridge with a spare exited at its first start after the upgrade |
| [rollback-undone-by-named-bridge](rollback-undone-by-named-bridge.md) | A bridge that an earlier force had named undid a rollback |
| [seats-force-discards-refill-after-shedding](seats-force-discards-refill-after-shedding.md) | A force deleted what its survivor had refilled, although that was the last copy |
| [seats-half-copy-counts-against-spare](seats-half-copy-counts-against-spare.md) | A spare that restarted in mid-copy was never chosen again |
| [seats-healing-picks-unmovable-seat](seats-healing-picks-unmovable-seat.md) | Beside a full disk, healing picked a seat that could not move |
| [seats-healing-undoes-hand-move](seats-healing-undoes-hand-move.md) | Healing moved a seat that the operator had placed by hand |
| [seats-mostly-frozen-holder-keeps-seat](seats-mostly-frozen-holder-keeps-seat.md) | A holder that was frozen nearly all the time kept its seat |
| [seats-power-cut-in-restart-voids-sound-store](seats-power-cut-in-restart-voids-sound-store.md) | A power cut during a restart made a sound database pass for damaged |
| [seats-remove-newcomer-crashes-bridges](seats-remove-newcomer-crashes-bridges.md) | Retiring a spare that healing was copying to crashed the other bridges |
| [seats-slow-follower-vacated-for-ever](seats-slow-follower-vacated-for-ever.md) | A follower behind a narrow link lost its seat every 2 s, and never caught up |
| [seats-status-forgets-healed-holders](seats-status-forgets-healed-holders.md) | With a healed shard's holders down, `status` named the wrong bridges |
| [seats-stuck-copy-blocks-healing](seats-stuck-copy-blocks-healing.md) | Healing never gave up a newcomer whose copy was stuck |
| [seats-unreachable-holder-never-vacated](seats-unreachable-holder-never-vacated.md) | A holder with a shut port or a hung disk kept its seat |
| [second-force-accepts-vacated-copy](second-force-accepts-vacated-copy.md) | After a force was cut short, the next accepted a vacated bridge's old copy |
| [second-hand-move-forgets-first-bridge](second-hand-move-forgets-first-bridge.md) | Moving a seat by hand twice lets healing give its first holder seats again |
| [second-recovery-takes-older-folder](second-recovery-takes-older-folder.md) | A second recovery began from the first one's folder |
| [second-watch-hides-rollback](second-watch-hides-rollback.md) | A watch got no reset for a lost head, if a second watch began while that head was on its way |
| [senders-delete-key-collides](senders-delete-key-collides.md) | A post under the key `delete ID` kept its user from deleting that message |
| [senders-failed-owner-write-strands-posts](senders-failed-owner-write-strands-posts.md) | One failed write at a device's first start stranded its later posts, and left the storage to any user |
| [senders-many-runs-take-turns](senders-many-runs-take-turns.md) | A dozen short-lived clients of one user made a send take over 5 s |
| [senders-new-runs-starve-slow-device](senders-new-runs-starve-slow-device.md) | A user's short-lived clients kept that user's far or slow device from ever posting |
| [senders-offline-post-repeat-key-deleted](senders-offline-post-repeat-key-deleted.md) | A device could not repeat its own deleted post if that had waited over 45 s |
| [senders-repeated-deletion-names-message](senders-repeated-deletion-names-message.md) | After a 0.3.0 client's deletion, the same user's repeat was acknowledged with the message's own ID |
| [sends-reused-key-hangs-in-quiet-shard](sends-reused-key-hangs-in-quiet-shard.md) | A reused key held up its channel for as long as the shard was quiet |
| [sends-watch-appeal-panics](sends-watch-appeal-panics.md) | A Go peer panicked when it asked again for several denied channels of a watch |
| [shard-goes-on-after-two-emptied-disks](shard-goes-on-after-two-emptied-disks.md) | A shard went on after two of its disks were emptied |
| [shedding-deletes-last-sound-copy](shedding-deletes-last-sound-copy.md) | A bridge that is short of disk can delete the last sound copy of a message |
| [silent-dns-passes-for-full-door](silent-dns-passes-for-full-door.md) | A lookup that timed out passed for a full door's hang-up |
| [sleeper-searches-for-healed-shard](sleeper-searches-for-healed-shard.md) | A peer that was away while healing replaced all three of its bridges is slow to return |
| [slices-serve-deleted-text](slices-serve-deleted-text.md) | The rest of a sliced page had a text that was deleted meanwhile |
| [slow-bridge-takes-expired-operator-grant](slow-bridge-takes-expired-operator-grant.md) | A slow bridge without a quorum takes an operator's expired grant |
| [slow-leader-stays-after-slow-follower](slow-leader-stays-after-slow-follower.md) | A slow leader stays if a follower was slow in the last minute |
| [slow-link-fails-over](slow-link-fails-over.md) | Behind a burst of live messages, a TypeScript client on a slow link left a sound bridge |
| [slow-mode-forgets-posters](slow-mode-forgets-posters.md) | Slow mode forgets a user once 65,536 others have posted |
| [slow-newcomer-replaces-sound-holder](slow-newcomer-replaces-sound-holder.md) | A newcomer that was too slow for the load replaced a sound holder |
| [slow-readers-pass-memory](slow-readers-pass-memory.md) | Slow readers took a small bridge past its `--memory` |
| [slow-tab-stores-deleted-text](slow-tab-stores-deleted-text.md) | A slow tab stored a message's text after another tab had been told of its deletion |
| [snapshot-crawls-behind-a-queue](snapshot-crawls-behind-a-queue.md) | A snapshot of many small channels took minutes on a busy network |
| [spare-drain-finds-no-heir](spare-drain-finds-no-heir.md) | A drain found no heir beside a sound first seat |
| [spare-fills-disk-refill-never-ends](spare-fills-disk-refill-never-ends.md) | A spare took the room that the refill needed, so a forced shard stayed stalled |
| [spare-given-up-before-spare-is-back](spare-given-up-before-spare-is-back.md) | A second force with `--empty` gave up messages that both spares held |
| [spare-keeps-deleted-text](spare-keeps-deleted-text.md) | Deleted text stayed in a spare while its seat was refilled |
| [spare-refounding-undoes-deletions](spare-refounding-undoes-deletions.md) | An epoch that was begun a second time lacked the spares' deletions |
| [spare-stays-after-going-back](spare-stays-after-going-back.md) | Going back to 0.5.0 during a refill left a spare with deleted text |
| [split-stalls-watches](split-stalls-watches.md) | In a split, a watch of homes on both sides stalls for one side |
| [split-unfollowed-home-unreached](split-unfollowed-home-unreached.md) | In a split, a peer cannot reach a home that it does not follow |
| [stale-copy-stops-hand-in-of-folders](stale-copy-stops-hand-in-of-folders.md) | A former holder's old copy kept a recovery from taking later posts |
| [state-clearing-misses-logged-value](state-clearing-misses-logged-value.md) | A late clearing missed a value that a force had taken from the log |
| [state-copy-erases-former-seats-value](state-copy-erases-former-seats-value.md) | Copying a value forward erased it in data that a force could begin from |
| [state-damaged-index-costs-the-store](state-damaged-index-costs-the-store.md) | One bad block in the index of the state set the whole database aside |
| [state-follower-stays-on-standby](state-follower-stays-on-standby.md) | A follower of state waits at a silent standby |
| [state-following-backup-waits-for-replaced-value](state-following-backup-waits-for-replaced-value.md) | A following backup waited for good for a value that had been replaced since a force |
| [state-force-deletes-replaced-values](state-force-deletes-replaced-values.md) | A force saved a deletion for every value that had ever been replaced |
| [state-judged-by-one-id-of-its-message](state-judged-by-one-id-of-its-message.md) | An entry was judged by only one ID of its recovered message |
| [state-old-values-taken-for-expired](state-old-values-taken-for-expired.md) | Values older than the retention were taken for expired |
| [state-overwrites-pile-up](state-overwrites-pile-up.md) | Overwritten state took room for good |
| [state-pages-span-a-rollback](state-pages-span-a-rollback.md) | A read of state could mix pages from before and after a rollback |
| [state-read-by-first-id](state-read-by-first-id.md) | A read of state about a recovered post's first ID was whole and empty |
| [state-repeat-overwrites-after-recovery](state-repeat-overwrites-after-recovery.md) | After a complete recovery, the repeat of a saved write overwrote a newer value |
| [state-restore-revives-cleared-value](state-restore-revives-cleared-value.md) | A restore brought back a value that had been cleared or erased |
| [state-retry-of-unsaved-write-wins](state-retry-of-unsaved-write-wins.md) | The retry of an unsaved write overwrote a later one |
| [state-reused-key-of-replaced-write](state-reused-key-of-replaced-write.md) | Another device's different value under the send key of a replaced write was acknowledged and dropped |
| [state-stranded-entries-outlast-their-message](state-stranded-entries-outlast-their-message.md) | Stranded entries about an erased message stayed, and failed `network check` |
| [store-bad-sector-crash-loop](store-bad-sector-crash-loop.md) | A table that gave read errors put its bridge in a crash loop |
| [store-deleted-text-returns-after-pause](store-deleted-text-returns-after-pause.md) | After a pause of 4 s, a seat served deleted messages' text for good |
| [store-erase-on-full-disks-blames-lead](store-erase-on-full-disks-blames-lead.md) | `erase` on full disks says that a bridge does not lead |
| [store-failed-unlink-keeps-text](store-failed-unlink-keeps-text.md) | A purge counted as done though its old file could not be deleted |
| [store-force-keeps-staged-records](store-force-keeps-staged-records.md) | A force could keep records that two cut snapshots had staged |
| [store-former-seats-table-never-mended](store-former-seats-table-never-mended.md) | A damaged table of a seat that a bridge had lost was never mended |
| [store-logs-outgrow-memory](store-logs-outgrow-memory.md) | A bridge with many seats exceeds `--memory` |
| [store-manifest-damage-goes-unnoticed](store-manifest-damage-goes-unnoticed.md) | One flipped bit in one manifest lost saved messages, in the end on all three seats |
| [store-read-meets-mending-swap](store-read-meets-mending-swap.md) | A read could find a range empty while it was being mended |
| [store-refill-and-mend-deadlock](store-refill-and-mend-deadlock.md) | A snapshot and a mending waited for each other |
| [store-slow-reading-leader](store-slow-reading-leader.md) | A leader whose disk reads slowly keeps the lead, and its shard acknowledges nothing |
| [store-text-stays-after-mend](store-text-stays-after-mend.md) | After a mending, a deleted message's text could stay on the disk for good |
| [store-two-full-disks-kill-reads](store-two-full-disks-kill-reads.md) | With two full disks a shard hands its lead over, and then answers no read |
| [store-unmended-table-stops-compactions](store-unmended-table-stops-compactions.md) | A damaged table that waited for its mending stopped every shard's purges on its bridge, and in the end its writes |
| [stranded-clearing-waits-for-expired-message](stranded-clearing-waits-for-expired-message.md) | A stranded clearing about a post that had expired in every copy failed the check until it was given up |
| [stranded-write-never-settles](stranded-write-never-settles.md) | A stranded write that both sides of a force had saved failed the check for good, and `recover` listed nothing |
| [strangers-burst-memory](strangers-burst-memory.md) | Strangers' unfinished headers and certificates take a bridge far past its `--memory` |
| [stress-cut-crowd-bursts-memory](stress-cut-crowd-bursts-memory.md) | A partition of 900 peers takes all three bridges to four times their `--memory` |
| [stress-drain-starts-refusals](stress-drain-starts-refusals.md) | Draining one bridge puts an unchanged load over the budget, and sends are refused |
| [stress-failover-waits-for-join-budget](stress-failover-waits-for-join-budget.md) | A failover is charged to its user's join limit, so a large fleet is 12 s late after one fault |
| [stress-feeds-move-without-end](stress-feeds-move-without-end.md) | With many watched channels, one short pause made bridges move their feeds without end |
| [stress-frozen-subscribers-burst-memory](stress-frozen-subscribers-burst-memory.md) | Pictures for frozen subscribers took a bridge past its `--memory` before it had dropped them |
| [stress-joins-burst-memory](stress-joins-burst-memory.md) | Subscriptions within the stated limit took a bridge past its `--memory`, and none was refused |
| [stress-limited-channel-flooder-wins](stress-limited-channel-flooder-wins.md) | In a channel with a small limit, one flooder gets every post |
| [stress-locked-out-beside-free-places](stress-locked-out-beside-free-places.md) | Peers that named their channel were locked out for good while its home had free places |
| [stress-lossy-bridge-delays-posts](stress-lossy-bridge-delays-posts.md) | One bridge that loses 12% of its packets made posts late and sends fail |
| [stress-malloc-arenas-pass-memory](stress-malloc-arenas-pass-memory.md) | With no fault, a bridge built with cgo grew past its `--memory` |
| [stress-picture-crowd-stalls-shard](stress-picture-crowd-stalls-shard.md) | 4,000 pictures at once close the bridges' own links, where they should be refused |
| [stress-refill-on-narrow-links-late](stress-refill-on-narrow-links-late.md) | A refill over narrow links makes some subscribers 10 to 14 s late |
| [stress-slow-readers-burst-memory](stress-slow-readers-burst-memory.md) | A few hundred slow readers of history took a bridge to twice its `--memory` |
| [stress-steady-load-refused](stress-steady-load-refused.md) | With 2,000 peers that get 6 lone posts a second, a quarter of the sends are refused for good |
| [stress-tail-stays-on-standby](stress-tail-stays-on-standby.md) | After a brief loss of its links, a tail stayed on the standby bridge |
| [stress-user-places-failover](stress-user-places-failover.md) | A failover took a connected device's place, and locked it out while one bridge was down |
| [stuck-leader-shuns-both-heirs](stuck-leader-shuns-both-heirs.md) | A leader with a stuck disk kept the lead, because both followers had lately been slow |
| [subscription-across-rollback-skips-posts](subscription-across-rollback-skips-posts.md) | A Go subscription that started across a rollback skipped new posts, with no reset |
| [surges-neighbours-pay-for-doubts-and-large-posts](surges-neighbours-pay-for-doubts-and-large-posts.md) | Beside a flood, a light user's large post starves, and the flooder's sends in doubt get neighbours refused |
| [surges-restarted-leader-knows-no-habits](surges-restarted-leader-knows-no-habits.md) | A bridge that restarts in a surge and then leads refuses light users |
| [survivor-deletes-its-thin-spare](survivor-deletes-its-thin-spare.md) | A survivor deleted the spare that held its copy |
| [survivor-export-fails-after-giving-up](survivor-export-fails-after-giving-up.md) | Once a force had given up a bad block, no `export` finished |
| [survivor-one-bad-seat-stalls-forced-shard](survivor-one-bad-seat-stalls-forced-shard.md) | After a force, one dead or slow bridge stalled the shard beside two sound ones |
| [suspected-wrong-answers](suspected-wrong-answers.md) | A watch had no reset, and the chat page could count deletions as unread |
| [tab-cancel-says-cancelled-yet-saved](tab-cancel-says-cancelled-yet-saved.md) | In shared tabs, `cancel` said "cancelled" of a post that was in the channel |
| [tab-forget-skips-other-tabs-messages](tab-forget-skips-other-tabs-messages.md) | `forget` in one tab made another skip what it had yet to catch up on |
| [tab-stored-skips-messages](tab-stored-skips-messages.md) | A tab that had found nothing stored later subscribed from now, past messages that no tab had handled |
| [tab-switch-drops-grant](tab-switch-drops-grant.md) | While the backend was down, looking at another tab disconnected the device |
| [tab-switch-silences-followers](tab-switch-silences-followers.md) | A change of host silently ended working followers, when tabs had asked for over 200 |
| [table-outlives-a-start](table-outlives-a-start.md) | A table that Pebble gave up as a start ended could stay on the disk |
| [tabs-differ-from-a-plain-client](tabs-differ-from-a-plain-client.md) | Tabs that shared a client kept deleted text, dropped a deletion, and stayed stalled |
| [tabs-multiply-online-limit](tabs-multiply-online-limit.md) | A fifth tab with the same sidebar of 850 channels lost its whole sidebar |
| [tag-key-outlives-its-link](tag-key-outlives-its-link.md) | Whoever had once held a device's key could forge messages to that device |
| [tail-ahead-false-reset](tail-ahead-false-reset.md) | A tail that asked ahead could be sent back to the start |
| [tail-blanks-live-post](tail-blanks-live-post.md) | Tails and exports gave a live post as deleted |
| [tail-cursor-refused-after-four-forces](tail-cursor-refused-after-four-forces.md) | After a shard's fourth force, no tail could resume |
| [tail-gets-expired-post-without-entries](tail-gets-expired-post-without-entries.md) | A tail of state could get a post without its edit, and no `expired` |
| [tail-gets-expired-text](tail-gets-expired-text.md) | A tail that resumed from a cursor got text that a prefix's retention had expired |
| [tail-keeps-erased-entry](tail-keeps-erased-entry.md) | A tail of state kept an erased user's earlier value |
| [thin-spare-beside-damage](thin-spare-beside-damage.md) | One bad block beside a thin spare stopped its bridge |
| [thin-spare-loses-pinned-records](thin-spare-loses-pinned-records.md) | Replacing a damaged table dropped records that a thin spare needed |
| [third-restore-loses-recovered-post](third-restore-loses-recovered-post.md) | A third restore under a retention lost a post that had just been recovered |
| [tombstone-deletes-another-message](tombstone-deletes-another-message.md) | A tombstone could delete a message that nobody had deleted |
| [tools-check-passes-unready-newcomer](tools-check-passes-unready-newcomer.md) | `network check` passed with an added bridge cut off from the others, and `replace` retired a sound bridge for it |
| [tools-erase-skips-unswept](tools-erase-skips-unswept.md) | `erase` exited 0 while history still returned the user's text |
| [tools-flipped-erasure-deletes-other-user](tools-flipped-erasure-deletes-other-user.md) | One flipped bit in the folder's erasures deleted another user's messages |
| [tools-follow-damaged-log-restores-short](tools-follow-damaged-log-restores-short.md) | One flipped bit in a stopped following backup made its restore drop sound messages |
| [tools-fork-keeps-expiring](tools-fork-keeps-expiring.md) | During a fork, one bridge deleted everyone's messages under a retention that had been turned off |
| [tools-reconcile-drops-bridges](tools-reconcile-drops-bridges.md) | `reconcile` dropped one side's change of address, and unseated a bridge for its name |
| [tools-reconcile-stalls-running-shard](tools-reconcile-stalls-running-shard.md) | With one bridge dead, `reconcile` stalled a shard that was running |
| [tools-reconcile-trusts-dropped-issuer](tools-reconcile-trusts-dropped-issuer.md) | `reconcile` trusted a dropped issuer key again |
| [tools-reconcile-undoes-finished-moves](tools-reconcile-undoes-finished-moves.md) | `reconcile` gave a shard back to bridges that no longer had it |
| [tools-restore-from-stale-folder](tools-restore-from-stale-folder.md) | A restore from a colleague's copy of the folder trusted a dropped issuer key again |
| [tools-up-peers-join-other-copy](tools-up-peers-join-other-copy.md) | While a copy of its folder ran, `up`'s peers saved their posts in the copy |
| [ts-rival-turns-away-saved-payload](ts-rival-turns-away-saved-payload.md) | The TypeScript client said `key_reused` of the payload that the key did name |
| [twice-recovered-id-cannot-delete](twice-recovered-id-cannot-delete.md) | An acknowledged ID no longer deleted a post that was recovered twice from copies of its first form |
| [twin-goes-unnamed](twin-goes-unnamed.md) | `status` did not name a second process with a bridge's key |
| [two-forces-lose-first-id](two-forces-lose-first-id.md) | A post that two forces strand loses its first ID |
| [typescript-K3-stalled-start-moves](typescript-K3-stalled-start-moves.md) | A TypeScript subscription from "now" that was told `stalled` missed what was saved before its next read |
| [typescript-K6-history-after-other-homes-id](typescript-K6-history-after-other-homes-id.md) | After a rollback, a TypeScript `history` call after one ID reset only the channels of that ID's home |
| [typescript-background-cuts-progress](typescript-background-cuts-progress.md) | In the background, the TypeScript client drops its links after 15 s of progress |
| [typescript-catch-ups-lock-out-subscribe](typescript-catch-ups-lock-out-subscribe.md) | In TypeScript, 15 catch-ups lock every other subscription out |
| [typescript-clock-step-cancel-blocks-channel](typescript-clock-step-cancel-blocks-channel.md) | After a forward step of the device's clock, one cancel blocked the channel for the length of the step |
| [typescript-deleted-text-stays](typescript-deleted-text-stays.md) | Deleted text stayed in the storage of the very client that deleted it |
| [typescript-denied-repeats-are-overtaken](typescript-denied-repeats-are-overtaken.md) | A TypeScript client's denied repeats are overtaken by its later posts |
| [typescript-false-locked](typescript-false-locked.md) | `IndexedDbStorage.open` said "open in another tab" when the page was only busy for 2 s |
| [typescript-forget-keeps-disk](typescript-forget-keeps-disk.md) | After `forget`, a `FileStorage` took 91 times what it held |
| [typescript-forgets-denied-repeats](typescript-forgets-denied-repeats.md) | The TypeScript client forgot its stranded posts when a send was denied |
| [typescript-full-disk-never-frees](typescript-full-disk-never-frees.md) | A `FileStorage` that had filled its own disk never recovered |
| [typescript-grant-passes-waiting-posts](typescript-grant-passes-waiting-posts.md) | A post that leaves just before a new grant still overtakes denied repeats |
| [typescript-guest-leaves-before-map](typescript-guest-leaves-before-map.md) | A TypeScript guest hung up before the answer to its map |
| [typescript-history-fails-on-slow-link](typescript-history-fails-on-slow-link.md) | On a slow link, `history` failed with "no answer" while the answer was arriving |
| [typescript-indexeddb-cut-off-request](typescript-indexeddb-cut-off-request.md) | A read or write failed if the browser closed its connection meanwhile |
| [typescript-indexeddb-half-commit](typescript-indexeddb-half-commit.md) | A failed IndexedDB write could commit its first changes |
| [typescript-level-rollback-noticed-late](typescript-level-rollback-noticed-late.md) | A TypeScript client noticed a rollback up to 20 s late |
| [typescript-reads-fail-behind-pages](typescript-reads-fail-behind-pages.md) | In TypeScript, screenfuls that queue on a slow link fail while pages arrive |
| [typescript-rejected-send-is-published](typescript-rejected-send-is-published.md) | A post that `send` had rejected for a full disk was published at the next start |
| [typescript-restart-forgets-maybe-saved](typescript-restart-forgets-maybe-saved.md) | After a restart, cancelling the repeat of a post that may be saved answered `cancelled` |
| [typescript-silent-subscription](typescript-silent-subscription.md) | A subscription that had caught up never got `stalled` |
| [typescript-slow-handler-holds-others](typescript-slow-handler-holds-others.md) | One channel's slow handler held back other channels for as long as its own catch-up took |
| [typescript-stored-then-subscribe-skips](typescript-stored-then-subscribe-skips.md) | `stored` and then `subscribe` skipped a message if the channel had just been closed while its handler ran |
| [typescript-upgraded-indexeddb-never-opens](typescript-upgraded-indexeddb-never-opens.md) | A browser's 0.1.0 storage opened once after the upgrade and never again |
| [typescript-wrapped-objects](typescript-wrapped-objects.md) | In a Vue app, `cancel` did nothing, and the cancelled post was published |
| [unbegun-restore-stops-repeats](unbegun-restore-stops-repeats.md) | A restore that never began stops senders' repeats |
| [unproved-suspicions](unproved-suspicions.md) | Seven faults that readers of the code suspected |
| [unreadable-posts-file-hangs-seat](unreadable-posts-file-hangs-seat.md) | One unreadable file of stranded posts stopped a seat for good |
| [upgrade-beside-damage-miscounts-posts](upgrade-beside-damage-miscounts-posts.md) | A seat that met damage during its upgrade counted deletions as posts |
| [upgrade-check-never-passes-after-force](upgrade-check-never-passes-after-force.md) | The check between two bridges of an upgrade from 0.8.4 never passed, if the network had ever been forced |
| [upgrade-two-at-once-beside-empty-stalls](upgrade-two-at-once-beside-empty-stalls.md) | Two bridges that were upgraded from 0.3.0 at once stalled beside an empty one of that release |
| [verdicts-that-span-a-force](verdicts-that-span-a-force.md) | Two more sends can be reported as failed across a force, and still take effect |
| [vouching-is-slow-over-long-round-trips](vouching-is-slow-over-long-round-trips.md) | A former holder kept its copies for long over long round trips |
| [waiting-push-keeps-deleted-text](waiting-push-keeps-deleted-text.md) | A push that waited for its round still had the text of a deleted message |
| [watch-N10-rollback-hides-unread-posts](watch-N10-rollback-hides-unread-posts.md) | A watch overlooked a rollback that new posts had made up for |
| [watch-N13-banned-typescript-watch-never-ends](watch-N13-banned-typescript-watch-never-ends.md) | A banned TypeScript user's watch never ended |
| [watch-N8-head-goes-back](watch-N8-head-goes-back.md) | After a bridge froze, a watched head went back, or a first head was old |
| [watch-N9-force-hides-unread-posts](watch-N9-force-hides-unread-posts.md) | After a force, a watch counted unread posts as none |
| [watch-adopts-lost-marker-clocks-back](watch-adopts-lost-marker-clocks-back.md) | After a rollback that took the clocks back too, a watch took a lost marker unchecked |
| [watch-banned-user-never-ends](watch-banned-user-never-ends.md) | A banned TypeScript user's watch never ended |
| [watch-deletion-stalls-reads](watch-deletion-stalls-reads.md) | Deletions during a read stopped a catch-up for 30 s |
| [watch-expired-preview-returns](watch-expired-preview-returns.md) | A longer retention brought an expired post's preview back |
| [watch-force-hides-unread-posts](watch-force-hides-unread-posts.md) | After a force, an unread count was too low |
| [watch-forgets-marker-ahead](watch-forgets-marker-ahead.md) | A watch gave no `reset` for a lost marker that had been ahead of its head |
| [watch-go-busy-channel-starves-others](watch-go-busy-channel-starves-others.md) | A slow Go watcher heard only of its busiest channel |
| [watch-go-denied-while-backend-grants](watch-go-denied-while-backend-grants.md) | A Go watch was denied a channel that the backend went on granting |
| [watch-go-events-ignore-cancel](watch-go-events-ignore-cancel.md) | A Go watch's loop outlived its context |
| [watch-head-goes-back](watch-head-goes-back.md) | Watchers got wrong heads while their bridges collapsed |
| [watch-new-streams-silence-running-watch](watch-new-streams-silence-running-watch.md) | New watches silenced a running watch of the same channels |
| [watch-overlooks-overtaken-rollback](watch-overlooks-overtaken-rollback.md) | A running watch overlooked a rollback that new posts had made up for |
| [watch-preview-outlives-late-cutoff](watch-preview-outlives-late-cutoff.md) | A post that expired just as the retention grew kept its preview |
| [watch-quiet-phone-late-head](watch-quiet-phone-late-head.md) | Any frame prolonged a quiet phone's wait for a beat |
| [watch-repeated-add-starves-heads](watch-repeated-add-starves-heads.md) | Adding a watched channel again kept its heads away |
| [watch-reset-counts-too-few](watch-reset-counts-too-few.md) | After a force with deletions on both sides, an unread count was too high |
| [watch-reset-sets-a-good-marker-back](watch-reset-sets-a-good-marker-back.md) | A watch's reset set back a marker that was past the loss |
| [watches-K8-restore-after-rollback-resets-too-little](watches-K8-restore-after-rollback-resets-too-little.md) | Restoring what an unnoticed rollback lost resets readers too little, if the clocks went back too or the hosts went on unforced |
| [watches-head-goes-back-without-reset](watches-head-goes-back-without-reset.md) | A watched head goes back without a reset if a later marker comes first |
| [watches-many-markers-stall-sidebar](watches-many-markers-stall-sidebar.md) | A Go or HTTP watch checked each stored marker with a read of its own |
| [watches-slow-reader-misses-reset](watches-slow-reader-misses-reset.md) | A slow watcher got no reset for a marker that was lost after its check |
| [welcome-from-ahead-shuts-out-relays](welcome-from-ahead-shuts-out-relays.md) | A peer that was welcomed while the clocks were ahead took nothing from its relays |
| [wide-stream-future-after-skips](wide-stream-future-after-skips.md) | A wide HTTP stream that began after a future ID skipped messages when it resumed |
| [woken-host-deafens-new-host-tab](woken-host-deafens-new-host-tab.md) | When a frozen host woke, the tab that had taken over went deaf |
| [woken-tab-overwrites-later-write](woken-tab-overwrites-later-write.md) | A tab that woke overwrote a value that the device had saved long after its call |
| [woken-tab-publishes-cancelled-post](woken-tab-publishes-cancelled-post.md) | A tab that woke published a post that the user had cancelled in another |
| [woken-tab-repeats-expired-post](woken-tab-repeats-expired-post.md) | A tab that woke published its saved and expired post again |
| [ws-path-shortens-answers](ws-path-shortens-answers.md) | Over `ws://`, whoever is on the path can cut messages out of an answer |
