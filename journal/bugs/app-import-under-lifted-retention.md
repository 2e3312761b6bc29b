# An import lost its older messages to a retention that had been lifted

**State:** fixed

**Found** by a model-run tester. A new network ran for 40 s with a retention of 30 days, which was then lifted. `import` reported 14 messages and exited 0, and the network had 6. A prefix's retention did the same.

**Cause.** A leader logs a cutoff even in an empty shard, and a cutoff never goes back. Only an import saves messages from before it.

**Fix.** Each shard tells the command its cutoffs. The command refuses a file with a message that lies before one of them although the map would keep it, and says to create the network afresh.
Taking the cutoff back would be kinder, but sweeps, tombstones and tails all rely on its only rising.

**Left.** A retention that is lifted while the command loads still takes its messages, as it would have a moment later.

**Cost.** Each shard's answer to the command also has its cutoffs. Such an import now needs a new network.

**Test.** `TestAnImportIsRefusedIfAnEarlierRetentionWouldRemoveWhatTheMapKeeps`.
