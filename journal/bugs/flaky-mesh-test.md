# The deep mesh's test failed on a busy machine

**State:** partly fixed

**Found** by a model-run reviewer: `TestALargeChannelFormsADeepMeshThatRepairsItself` failed 3 of 26 runs beside other tests. Three copies on three cores failed 2 of 9.

**Cause.** It wants 80% of 30 posts to come from peers just after a third of the relays die. Counted by member, nearly all of the rest go to the dead relays' own children, until they have new parents.
With 300 peers in one starved process, the posts took 5.5 s for 3 and the handshakes longer still, so the orphans of a vanished relay took 20 posts from their bridge where they take 15.
The test measured the machine. The first guess, that it depends on which relays die, explains only a few points.

**Fix.** The same peers, faults, posts and limits run on virtual time, with real bridges in the test's process and round trips of 2 ms. In 23 runs on loaded cores the share was 84 to 91%.

**Cost.** Its bridges are no longer processes of their own. A second reader found that narrower, so `TestRelaysOnRealSocketsDieAndNothingIsMissed` keeps the faults on real processes, without the shares.

## It failed once more, on virtual time

**Found** by a run of CI before 0.11.1: it counted 31 peers without a parent, and allows 30. A soak of its package then counted 32.

**Cause,** as far as traces of passing runs show. It counted them at the instant when the last peer had heard the last post. Laggards hear it by leaving their parents for their bridges, so that instant can fall
in the middle of a change of parents. In 160 traced runs, the four highest counts were 24, 23, 21 and 21, and one post later they were 4, 7, 3 and 4. The test of 0.11.0 has the same tail, with a count of 22 in 14 runs.

**Fix.** It counts those who have no parent then and still have none 100 ms later. The limit, the posts and the faults are the same. It then passed 200 runs of 200, in which the old count reached 30 and the new one 12.

**What is left.** Some counts last: one run had 21, and 22 a post later. By reading, those peers were offered a relay that had vanished, and wait 2 s for it. Neither failure was traced, so they may have been of that kind. Both came in runs of the whole package, and the old count never passed 30 in about 480 runs of the test alone. That difference is not explained.
