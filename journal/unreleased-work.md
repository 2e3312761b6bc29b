# The unreleased work after 0.8.0

CI refused two submissions after 0.8.0 (8bc00253), each for one test. They mixed fixes with features and speed work. Their tip was about b8a8ffb4. The commits are gone, but their tree was kept.

Commit f05bfba8 has that tree. The next one, 518c9a57, puts 0.8.0 back. Taking the features out one by one was the other
option, but the tree differs in about 900 files, and every known bug's script was written for 0.8.0.

Its runs on real machines are in [a thirty-second](thirty-second.md) and [the climb](climb.md). Its `docs/performance.md` has their tables.

## What is back, and what is not

Release 0.9.0 has its features, its work on crowds, its manual and all of its journal. [The port](port.md) says how they
were merged, and [State on the released store](state-on-main.md) how state was redone. The store's speed work stayed
out. Each of these entries says so in its first lines:

| entries | their code |
| --- | --- |
| [The save path](save-path.md), [gathering-holds-a-probe](bugs/gathering-holds-a-probe.md) | Gathering is not in. |
| [Forced copies](forced-copies.md), [survivor-deletes-its-thin-spare](bugs/survivor-deletes-its-thin-spare.md), [thin-spare-beside-damage](bugs/thin-spare-beside-damage.md), [thin-spare-loses-pinned-records](bugs/thin-spare-loses-pinned-records.md) | Thin spares are not in. |
| [Aged stores](aged-stores.md) | Parcels and merged tables are not in. The releases have their own bulk expiry and search by time. |
| [Background checks](background-checks.md) | Their pacing is not in. |
| [Asking ahead](tail-ahead.md), [tail-ahead-false-reset](bugs/tail-ahead-false-reset.md) | It is not in. |
| [Lanes for deletions](deletion-lanes.md) | They are not in. A user's posts and deletions share one lane. |
| [Many channels](many-channels.md), [comparison-waits-for-cutoff](bugs/comparison-waits-for-cutoff.md) | The releases' own paged comparison replaces it. |
| [State](state.md), [its horizon](state-horizon.md), [state-copy-erases-former-seats-value](bugs/state-copy-erases-former-seats-value.md), [state-force-deletes-replaced-values](bugs/state-force-deletes-replaced-values.md), [state-restore-revives-cleared-value](bugs/state-restore-revives-cleared-value.md), [state-overwrites-pile-up](bugs/state-overwrites-pile-up.md) | The log, index and horizon are in. The values' tombstones are replaced, and the figures for disk no longer hold. |
| [bans-prefix-at-earlier-bridge](bugs/bans-prefix-at-earlier-bridge.md) | A feature level and the `crit` header replace its fix and end its limit. |

## Its fixes of bugs that 0.8.0 has

The releases 0.8.1 to 0.8.4 mended these too. Where both lines have a fix, the released one is in the product, so an
entry from this line may name code or tests that are gone. Its `docs/performance.md` also has the figures for saving and
for old stores, which rest on the code that is not in.

| on main | bugs |
| --- | --- |
| Mended | answer-passes-rejection, invalid-deletion-takes-effect, relays-make-a-peer-rest, disk-failure-in-backup-panics, K21, open-send-saved-as-the-next-user, read-fails-in-two-elections, replace-waits-for-a-purges-rest, upgrade-beside-damage-miscounts-posts, waiting-push-keeps-deleted-text, watch-banned-user-never-ends, watch-head-goes-back, watch-preview-outlives-late-cutoff, page-uncounted-marker-counts-deletions, and [the watch's reset](bugs/watch-N9-force-hides-unread-posts.md) (watch-force-hides-unread-posts, watch-overlooks-overtaken-rollback and the two watch-reset entries) |
| Brought over, with what is left in their entries | aged-retention-misses-five-minutes, jammed-trunks-delay-peers, delivery-catch-up-delays-live, store-full-disk-behind-log-stops-reads, K23, K33, refill-damage-costs-the-store |

## Its seven suspicions

Two concern its own features: a repeated write to state, and thin spares. Two more do not apply to 0.8.0, by reading: a TypeScript client that notices a rollback late, and one that leaves channels joined at its standby.
The other three are above: answer-passes-rejection, refill-damage-costs-the-store, and a full follower that gets no entries beside a seat that syncs nothing (store-full-disk-behind-log-stops-reads).

It also left three things untraced: one of 1,536 peers never joined among 192 local bridges, the lab's `phone/parity` failed, and one lab test failed once under load.
