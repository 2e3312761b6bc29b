# Two alerts never fired for a process that restarts

**State:** fixed

**Found** by a model-run tester who read the rules, and reproduced with `promtool`.

**Cause.** A rollback's counter that is 1 at its first scrape never increases. A backup that keeps restarting is down and behind in turn, and the two had different labels, so neither lasted the 10 minutes.

**Fix.** The first alert also fires for a new counter that is above zero. The second has only the label `instance`.

**Cost.** Operators must load the new `deploy/alerts.yml`. The backup's alert no longer names a shard.

**Test.** `TestTheAlertsFireForAProcessThatRestarts`, whose two cases failed first.
