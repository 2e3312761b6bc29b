# Two alerts never fired for a process that restarts

**State:** partly fixed

**Found** by a model-run tester who read the rules, and reproduced with `promtool`.

**Cause.** A rollback's counter that is 1 at its first scrape never increases. A backup that keeps restarting is down and behind in turn, and the two had different labels, so neither lasted the 10 minutes.

**Fix.** The first alert also fires for a new counter that is above zero. The second has only the label `instance`.

**Cost.** Operators must load the new `deploy/alerts.yml`. The backup's alert no longer names a shard.

**Test.** `TestTheAlertsFireForAProcessThatRestarts`, whose two cases failed first.

**A backup that catches up between its exits** still raised no alert. A model-run tester flipped one bit in its folder, and a real Prometheus stayed silent through 171 restarts in 700 s.
The backup now exports its process's metrics, and `ShardlineBackupRestarts` fires at the fourth restart in a day. It was an hour at first, which missed any backup that took over 15 minutes to come to its damage again. The same test has both cases.
A backup checks 1 MB a second, so damage that lies over about 20 GB into it still raises none. The backup would have to store that it has found damage, which changes its format. `TestAnAlertFiresForABackupThatMeetsItsDamageSeldom` is expected to fail.

**A bridge that returned after over an hour** with proof of a rollback raised no alert either, since any older sample silenced it. Only an older sample of the same value does now. That case failed first too.
