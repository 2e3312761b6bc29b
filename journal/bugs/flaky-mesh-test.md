# The deep mesh's test failed on a busy machine

**State:** fixed

**Found** by a model-run reviewer: `TestALargeChannelFormsADeepMeshThatRepairsItself` failed 3 of 26 runs beside other tests. Three copies on three cores failed 2 of 9.

**Cause.** It wants 80% of 30 posts to come from peers just after a third of the relays die. Counted by member, nearly all of the rest go to the dead relays' own children, until they have new parents.
With 300 peers in one starved process, the posts took 5.5 s for 3 and the handshakes longer still, so the orphans of a vanished relay took 20 posts from their bridge where they take 15.
The test measured the machine. The first guess, that it depends on which relays die, explains only a few points.

**Fix.** The same peers, faults, posts and limits run on virtual time, with real bridges in the test's process and round trips of 2 ms. In 23 runs on loaded cores the share was 84 to 91%.

**Cost.** Its bridges are no longer processes of their own. A second reader found that narrower, so `TestRelaysOnRealSocketsDieAndNothingIsMissed` keeps the faults on real processes, without the shares.
