# A returning holder kept back a lost post that it had only logged

**State:** fixed

**Found** by a model-run tester. A follower was killed under load, and a force gave up 16 damaged posts. When the follower returned, one or two of them stayed lost, although its log had them.

**Cause.** It asked the new epoch only about the messages that it had applied.

**Fix.** It also asks about the rest of its log, except what a mark shows to have been replaced.

**What failed.** Asking only about entries that a mark shows to be committed still lost posts in 5 of 9 runs, probably since the marks of past terms lag.

**Cost.** A deposed leader's last sends are saved if no bridge in reach remembers the next term.

**Test.** `TestALostPostThatIsOnlyLoggedIsHandedInUnlessItWasReplaced`, which failed first.

**Since then.** That test went in 8addd497, when [sifting](../sifting.md) replaced this code.
