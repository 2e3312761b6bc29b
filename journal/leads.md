# Leads

Model-run testers left these suspicions, and others tried them on the real programs. The proved bugs are in
[the entries' index](bugs/README.md). [Promises](../docs/promises.md) has what to test against, and
[the audit's README](../test/audit/README.md) maps each promise to its checks.

## Reproduced, with no entry or test

- A twin with the leader's key cut posts from 57 to under 20 a second. That lasts until the twin is stopped.
- Three bridges with 1,024 shards filled four cores, and admitted no peer in 100 s.
- Erasing 124,000 small posts took 60 to 70 MiB of disk, and posts were still refused 40 s later.
- With a limit of 64 files a bridge exits. Nothing was lost.
- A force does not say what its survivor has expired, if that has only a spare. Hung notes keep later bans out of the
  data folder too, and `revoke` says so.
- A bridge with damaged large blocks can be silent for over 7 s at its start, while Pebble searches for a flipped bit. Once it took over 30 s.
- For some seconds after a shard has lost its leader, `status` still says that another bridge gets a vacant seat.
- With all gateways frozen, a mobile client took 75 s to fall back on the bridges, and a TypeScript one 15 to 31 s.
- Once, on idle shards, an export still had expired messages 15 s after `network limit --retention`. An idle shard logs its cutoff only after a tenth of
  the retention, and up to 30 s, which may explain it. With a retention of 10 s they were gone after 2.3 s, in two runs, one of them after an outage.
- With a retention of 8 s, one run had seven repeated or reordered posts. An outbox repeats a post for 15 s, however short the retention.
- During an upgrade, healing tries a spare of 0.8.4 for an upgraded shard, and `status` says only that it is copying. Through
  such a bridge a watch gets no count of online users, and no error.
- A client behind a path that drops large packets stalls, and a proxy that compresses holds events back.
- `TestOneBridgesFaultCostsAReadNoMoreThanADelivery` once had a read of 2.33 s against its 2.2 s, for a leader that no bridge
  heard. 26 more runs took 1.5 to 1.8 s, as in 0.8.4.

## Reproduced, and harmless

- `expired_through` can lie outside the range that was asked for, as the manual allows.
- A TypeScript deletion that is in flight across a force ends `invalid` with `maybeSaved` while its post is stranded.
  That is the true answer, and the manual gives it.
- A Go `Subscribe` that begins after its grant's end waits 12 s for a hanging backend, so that it is
  [not denied too soon](bugs/history-denied-late.md).
- A wide stream that resumes across an expiry has `seq: 0` in its `ready`, and then gets the right `expired`.
- TypeScript's `subscribe` can be ready before its place is stored. No later post was missed.
- A following backup reads `--map` once. A lost history in one seat puts both sound seats in doubt. The manual says both.

## Would not show

| lead | how it was tried |
| --- | --- |
| A newcomer that is a little too slow replaces a sound holder | Three runs of 100 s at the edge of its link |
| A first head is old | 59,000 first heads under kills and freezes |
| A recovery prefers older values after a mending | 11 small stores |
| A device's clock that steps back at a lapse costs stored posts | 6,000 posts through 10 lapses |
| A sound peer is told of a rollback | 40 freezes and 23 kills |
| A power cut ends in a panic | 22 cuts |
| A failed sync while a copy is deleted hangs the bridge | It exits at once |
| Previews hold up a trunk; a watch's event waits unflushed | 32 large sidebars on a fast disk; 40 watches through 14 freezes |
| Turning retention on with 12 MiB free ends bridges | One run with 30,000 channels |
| Damage in an only copy's expired messages blocks a refill | Two restores |
| A force fails for its survivor's full disk | 20 MiB free |
| A paused bridge logs that its notes hang | Six pauses |
| The simulator's `mixed` is late with seed 3 | One run |

## Not tried

- By reading, a force between two imports may drop a trail. One small page may let pages of mixed sizes pass the limit on large loads.
- TypeScript clients were up to 17 s late in two recorded runs on crowded cores, once with no fault. One frozen home may take all of a bridge's loads of history.
- The trimming of state after 35 days has run only in tests with a moved clock.
- Near 4,096 shards, `force all` may overflow the map, and `revoke` the decoder's limit. Bridges with so many never answered on four cores.
- These may be outside the memory budget: a relay's answers to `map`, a feed's catch-up, waiting call-backs, each link's room for tails and sends, and heads behind a slow link.
- In a 34-minute run of commands, healing, erasures and retention, one bridge grew from 177 to 211 MB in the last 14 minutes. No bridge has run under a real cap on memory.
- A seat that dies before its leader has compared with it can be replaced. A returning bridge may narrowly lose its proof of a rollback.
- Healing can keep a spare reserved for a leader that is cut off from it, and overlooks absences of under four reports. Once a seat healed after 5 s, under `--heal-after 10s`.
- A force does not ask for the posts of holders that the cut-off side gains by healing. A stolen key that says it has
  stranded posts keeps `network remove` from retiring it.
- The latest alias may hide an earlier one that a restore has made right again.
- Beside bridges of 0.8.0 under retention, steps of an upgrade took 30 to 74 s.
- At 400 kbit/s a Go peer changes bridges again and again. Below about 270 kbit/s a follower may keep losing its seat. With trunks of 250 kbit/s, 143 of 13,366 deliveries were once late.
- After a clock's leap, a readmitted user gets no relays for as long as the leap. Refusals vouch by a committed time that does not move in a quiet shard.
- An idle following backup of 66,000 channels made its sender write 53 MB in 15 s. `status` says nothing while a bridge's notes are behind.
- A new browser profile that was never closed cleanly says `damaged` after each power cut, with nothing lost.

## Code that no test guards

No test failed when these were taken out of 0.8.3: `Bridge.checkDate`, a send's warrant on its way to the desk, the withholding of watch summaries in a recount, the guard in `publishSkews`, a tail's call to its backend, the guards of `Judge.Return`,
the epoch filter for stranded posts in `damaged-N` folders, the calls of `termsWith` and `LoggedHeads`, `Qualify`, the delay of `Deposed`, the bans that go to borrowers, and the guard for splits in `shouldSwitch`.

## Left by the testers of 0.11.2

None of these has a script that shows it on an idle machine.

- If a force loses a deletion, a reader can keep that message blank while the shard serves its text again. It was seen twice in one run.
- 200 TypeScript followers of one client, each with 8 past reads, send 1,600 checks against a link's limit of 256. On a swamped machine the slowest took 3.9 to 13.8 s, where one check at a time took 3.7 to 5.1. One run printed nothing for 200 s.
- Restoring one bridge from a following backup needlessly reset followers of state in another shard, which had once been forced.
- Two stored TypeScript posts were never saved after a kill. Cancels that the harness had not recorded may explain that.
- Under retention, a quiet shard's reset goes one message too far.
- Beside a full disk and a dead leader, queries up to the present fail, and a send ended unknown where it could have been refused.
- A TypeScript listener that never had a link got no `stalled` for 8 s.
- At 200 ms round trips, a recovery and its check took about 110 s.
- One run of the operators' harness, with weeks passing under a retention, found posts that had not expired. That was taken for the documented lateness after an outage, and not confirmed.
- By reading, an expired record of a post still outranks its recovered copy if that is only in an unapplied log. And `DropHeld` can drop a later copy that is added while it asks about the expired one.
