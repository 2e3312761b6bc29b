# The unreleased work after 0.8.0

CI refused two submissions after 0.8.0 (8bc00253), each for one test. They mixed fixes with features and speed work. Their tip was about b8a8ffb4. The commits are gone, but their tree was kept.

Commit f05bfba8 has that tree. The next one, 518c9a57, puts 0.8.0 back, and can be reverted. Taking the features out one by one was the other option, but the tree differs in about 900 files, and every known bug's script was written for 0.8.0.

Its runs on real machines are in [a thirty-second](thirty-second.md) and [the climb](climb.md). Its `docs/performance.md` has their tables.

## Its fixes of bugs that 0.8.0 has

The names are those of its own `journal/bugs`.

| on main | bugs |
| --- | --- |
| Mended | answer-passes-rejection, invalid-deletion-takes-effect, relays-make-a-peer-rest, disk-failure-in-backup-panics, K21, open-send-saved-as-the-next-user, read-fails-in-two-elections, replace-waits-for-a-purges-rest, upgrade-beside-damage-miscounts-posts, waiting-push-keeps-deleted-text, watch-banned-user-never-ends, watch-head-goes-back, watch-preview-outlives-late-cutoff, page-uncounted-marker-counts-deletions, and [the watch's reset](bugs/watch-N9-force-hides-unread-posts.md) (watch-force-hides-unread-posts, watch-overlooks-overtaken-rollback and the two watch-reset entries) |
| Brought over, with what is left in their entries | aged-retention-misses-five-minutes, jammed-trunks-delay-peers, delivery-catch-up-delays-live, store-full-disk-behind-log-stops-reads, K23, K33, refill-damage-costs-the-store |

## Its seven suspicions

Two concern its own features: a repeated write to state, and thin spares. Two more do not apply to 0.8.0, by reading: a TypeScript client that notices a rollback late, and one that leaves channels joined at its standby.
The other three are above: answer-passes-rejection, refill-damage-costs-the-store, and a full follower that gets no entries beside a seat that syncs nothing (store-full-disk-behind-log-stops-reads).

It also left three things untraced: one of 1,536 peers never joined among 192 local bridges, the lab's `phone/parity` failed, and one lab test failed once under load.
