# The deep mesh's test failed on a busy machine

**State:** fixed

**Found** by a model-run reviewer: `TestALargeChannelFormsADeepMeshThatRepairsItself` failed 3 of 26 runs beside other tests. Three copies on three cores failed 2 of 9.

**Cause.** It wants 80% of 30 posts to come from peers just after a third of the relays die. Counted by member, nearly all of the rest go to the dead relays' own children, until they have new parents.
With 300 peers in one starved process, the posts took 5.5 s for 3 and the handshakes longer still, so the orphans of a vanished relay took 20 posts from their bridge where they take 15.
The test measured the machine. The first guess, that it depends on which relays die, explains only a few points.

**Fix.** The same peers, faults, posts and limits run on virtual time, with real bridges in the test's process and round trips of 2 ms. In 23 runs on loaded cores the share was 84 to 91%.

**Cost.** Its bridges are no longer processes of their own. A second reader found that narrower, so `TestRelaysOnRealSocketsDieAndNothingIsMissed` keeps the faults on real processes, without the shares.

## It failed once more, on virtual time

**Found** by a run of CI before 0.11.1: it counted 31 peers without a parent, and allows 30. A soak of its package then counted 32.

**A first try loosened the test.** It took the count for an unlucky instant, and counted again 100 ms later. It guessed that lasting counts came from a wait of 2 s for a vanished relay, and that only whole packages failed.
The product was at fault, and the old count is back. On crowded cores the test alone counted 36 and 44 in 80 traced runs, so it needs no other test. Why about 480 earlier runs never passed 30 is still not known.

**Cause.** [Bridges gave orphans parents that could not carry their subtrees](orphans-offered-their-own-subtrees.md), and dozens of peers then lost their parents at once.
An offer rides on a beat, and a beat on a push, so that often came within milliseconds of the last post.

**What is left.** The orphans of a vanished root may be offered a relay that still hangs from it. They refuse, and wait 1.5 s or more for the next offer, while the bridge feeds them. That made most of the counts over 10 that were traced after the fix.

## Its count of signatures failed too

**Found** in those 80 runs: once, the peers checked 454 signatures in the steady 30 posts, against a limit of 300.

**Cause.** Peers pick their seats at random. In a few runs in a hundred the seats are so uneven that the bridges hand some peers over, in the middle of those posts.
A peer that has moved keeps its edges, and it and those below it [have no tags, by design](../seal-tags.md). A later trace of 100 such checks showed peers that had dropped their tag keys, as a move makes them do. The failed run had no such trace, but 454 fits 15 peers for 30 posts.

**Fix.** The test leaves out those peers, and allows each of the others what it did before. Without a handover that is the same check. It also fails if over a tenth of the peers are handed over.

**A second reader found that looser** in a run with a handover, since nothing bounds the peers that are left out, or their checks. The test now bounds both, as that reader asked, and then passed 207 runs of 207. Only 4 of those had a handover.
It wants a third of the peers to keep their tags. Three quarters would fail by chance, since the handover of one root takes the tags from over a third.
