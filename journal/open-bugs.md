# Open bugs

Model-run testers showed nearly all of these on the real programs.
Only those with a linked entry can have a test that is expected to fail, and the entry then names it. [The entries' index](bugs/README.md) has the other open bugs, most of which are lateness.

## Losses

- What is left of [N2](bugs/operator-N2-cut-off-bridges-ack-lost-posts.md), of [K5](bugs/K5.md), and of [the added bridge](bugs/seats-rollback-skips-bridge-added-since.md).
- [A post whose record and send key are both damaged](bugs/operator-cut-table-loses-posts-that-log-has.md) is given up, although the log has it.
- A force gives up [what another seat's log has](bugs/force-gives-up-what-a-lenders-log-has.md). That entry has two more losses from random runs.
- A second recovery [takes the older folder](bugs/second-recovery-takes-older-folder.md) if the newer has lost its heads too.
- A survivor with [only an unfinished refill](bugs/seats-force-discards-refill-after-shedding.md) begins empty.
- Log entries with no proof of their commit are [deleted uncompared](bugs/former-seats-log-deleted-uncompared.md), in former seats and in `damaged-N` folders.
- [A returning mark](bugs/copies-returning-mark-proves-nothing.md) can prove nothing if the clocks went back too, or if 0.8.2 stored it.

## Crashes

- A refill's receiver, and a seat that mends a table, [hold every channel's mark](bugs/channels-compare-bursts-memory.md).
- Slow readers and frozen subscribers take a bridge 8 to 10% past a `--memory` of 256 MiB.

## Wrong answers

- A post that is saved again after a force can [follow later ones](bugs/stranded-posts-return-out-of-order.md) if its sender has restarted or no longer has it.
- It [cannot be deleted until it is back](bugs/force-returned-post-escapes-deletion.md).
- [force-cannot-know](bugs/force-cannot-know.md), what a force cannot know from the disks that are left.
- [watches-K8-restore-after-rollback-resets-too-little](bugs/watches-K8-restore-after-rollback-resets-too-little.md), restoring what an unnoticed rollback lost resets readers too little, if it is restored on all three holders.
- The posts that are saved again can include [a failed one](bugs/force-follower-keeps-back-last-posts.md), or [a revoked user's](bugs/force-drops-post-under-later-grant.md).
- What is left of [K2](bugs/K2.md), [K3](bugs/K3.md), [K4](bugs/K4.md), [K6](bugs/K6.md) and [K7](bugs/K7.md). A second reader named a fix to try for each.
- A sender's repeat can [publish a deleted post again](bugs/repeat-republishes-deleted-post.md), or [an erased one through a bridge of 0.8.2](bugs/old-bridge-saves-erased-repeat.md).
- With one shard down, [another whose clocks leap](bugs/clocks-one-shard-ahead-beside-one-down.md) has current grants denied.
- A repeated `network replace` can [succeed for another successor](bugs/operator-second-replace-succeeds-for-wrong-bridge.md) that has seats of its own.
- With only two bridges running, [a paused leader misdates posts](bugs/clocks-paused-leader-still-misdates.md).

## Access and deleted text

- [dropped-issuer-revokes-at-bridge-without-map](bugs/dropped-issuer-revokes-at-bridge-without-map.md), a bridge that has missed a drop honours that issuer's revocations.
- [two-stolen-keys-misdirect-a-shard](bugs/two-stolen-keys-misdirect-a-shard.md), two stolen bridge keys can misdirect a shard.
- [slow-bridge-takes-expired-operator-grant](bugs/slow-bridge-takes-expired-operator-grant.md), a slow bridge without a quorum takes an operator's expired grant.
- [relay-lies-about-its-path](bugs/relay-lies-about-its-path.md), a relay that lies about its path hides depth and cycles.
- [lead-status-disarms-old-folder-guard](bugs/lead-status-disarms-old-folder-guard.md), after `status`, an old list of issuers drops a colleague's without `--yes`.
- [restore-trace-misses-first-copy-of-retry](bugs/restore-trace-misses-first-copy-of-retry.md), an expired deletion does not cover the first copy of a retried post.
- A bridge with an old map [denies a link that is open](bugs/bans-stale-bridge-denies-an-open-link.md), a dropped issuer's ban can [last through a forgetful holder](bugs/bans-dropped-issuer-lasts-through-forgetful-holder.md), and [read-only notes confirm a drop](bugs/bans-read-only-notes-confirm-a-drop.md).
- An unseen rollback [undoes an erasure](bugs/operator-rollback-undoes-noted-erasure.md) that the folder has noted.
- What is left of [K13](bugs/K13.md) on a bridge that runs: behind a backup's copy to another disk, on a full or refilling bridge, in a very large `damaged-N` folder, and in a spare's damaged table.

## Stalls

- `network replace` [waits for five minutes beside a holder of 0.8.1](bugs/bans-replace-waits-beside-old-holders.md).
- One death stalls a shard [while another seat changes hands](bugs/seats-death-during-a-move-stalls-shard.md).
- [Two moves by hand](bugs/second-hand-move-forgets-first-bridge.md) let healing give the first bridge seats again.
- A sender's repeats [pay its limits again](bugs/repeats-pay-limits-again.md), and hold up its next send.
- In a [split](bugs/K33.md), a peer whose two bridges are on one side cannot post to or read a home that it does not follow.
- On a slow link, each deletion inside a compressed page starts that page again. One of 12 s took 64 s, with a deletion every 3 s.
- Reads stop beside a dead bridge and [a full disk that is behind the log](bugs/store-full-disk-behind-log-stops-reads.md).
- A dead bridge counts in majorities until it is removed, and a holder that has lost all its files waits for two bridges that know of the healing. Neither has had an attempt.

## Other promises

- With a hanging backend, a Go peer denies history 12 s after its grant has ended, where 5 are promised.
- On a link that live messages keep half full, a Go read behind a deaf bridge can take 3.5 s.
- With 128 shards on three bridges, [an overload ends many sends unknown](bugs/stress-many-shards-overload-unknown.md).

## Old stores

- A forced shard [stays down for a whole refill](bugs/aged-force-stalls-for-whole-refill.md).
- A bridge with 128 shards [starts and stops slowly](bugs/aged-many-shards-start-slowly.md).

## Leads

None of these has a script.

- A crash just after a store from before 0.8.0 opens can make the bridge forget that its map was lost.
- A force does not say what its survivor has expired. A seat that dies before its leader has compared with it can be replaced.
- Near 4,096 shards, `force all` can still overflow the map, and `revoke` passes the decoder's limit.
- Healing can keep a spare reserved for a leader that is cut off from it, and overlooks absences of under four reports.
- Not tried: a newcomer that is a little too slow replaces a sound holder. Behind a TCP proxy, a dead bridge's seat is vacated only after 30 s. A twin with a running bridge's key slows posts, and `network check` passes.
- Not tried: a mismatched certificate is fatal at the next start, and none is reloaded during a drain. A following backup reads `--map` once. Previews are read in a trunk's own loop. A backend that caches grants keeps a TypeScript client out for up to 10 s.
- With a limit of 64 files a bridge exits, and a backup of 128 shards does at 158. Nothing was lost.
- Beside bridges of 0.8.0 under retention, steps of an upgrade took 30 to 74 s. New traces may feed that release's growth of tombstones.
- A bridge that was paused for 9 s logs that its notes hang. `status` says nothing while the notes are behind.
- Over `ws://`, history's spans look unsigned, so whoever is on the path could shorten an answer.
- A new browser profile that was never closed cleanly says `damaged` after each power cut, with nothing lost.
- At 400 kbit/s a Go peer changes bridges again and again, and a queue of small live posts moves a TypeScript client.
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
- With seed 3, the audit's `force` and `force-alive` each reported `sender-order` once. The records were not kept, and three more runs passed.
- Vouching compares only each channel's last record in a file, so a damaged folder could shed a table although the other holders' copies have rotted.
- Below about 270 kbit/s, a follower that is catching up may still lose its seat again and again.
- No test fails if these are taken out: `Bridge.checkDate`, a send's warrant on its way to the desk, the withholding of watch summaries in a recount, the guard in `publishSkews`, a tail's call to its backend, the guards of `Judge.Return`, the epoch filter for stranded posts in `damaged-N` folders, and the calls of `termsWith` and `LoggedHeads`.
- Turning retention on with 12 MiB free and 30,000 channels has ended bridges for lack of space. Damage in the expired messages of an only copy blocks a refill.
- An idle following backup of 66,000 channels made its sender write 53 MB in 15 s.
- A watch may adopt a lost marker if the clocks went back. A returning bridge may narrowly lose its proof of a rollback, since a confirmation reads the committed time after the gaps.
- Seen once, on busy cores: with the trunks into one bridge held to 250 kbit/s, 143 of 13,366 deliveries were late (7.8 s), and 39 reads failed.
- No related test fails without `Qualify`, the delay of `Deposed`, the bans that go to borrowers, or the guard for splits in `shouldSwitch`.
