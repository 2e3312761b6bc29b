# Four tests failed once each on a starved machine

**State:** partly fixed

**Found** in runs of the suites while the machine's load was over 100. Their output was not kept, so the causes below are those of the failures that we could provoke.

| test | how it failed again | cause | what changed |
| --- | --- | --- | --- |
| `TestABadBlockInAnOnlyCopyCostsNoMessageBeforeIt` | It ran out of its 60 s in 4 of 20 runs, with six copies under the race detector on three busy cores. | At each read of a bad block, Pebble tries every bit from the block's start. The flipped bit was 25 KB in, and that search took 84% of the test's processor time. | It flips a bit at the start of the same block, as do its neighbours. The same three messages are lost, and the checks are the same. |
| `TestARefillLeavesANarrowLinksQueueShort` | It ran out of its 60 s in 6 of 6 runs, with its process stopped for three quarters of the time or more. Beside busy loops, 93 runs passed. | The refill was still under way. It paces itself by delay, and a process that does not run looks like a queue. No run had a long queue. | It runs whole bridges on virtual time, with the same link, bytes and limit. The refill must now end in 15 s, and takes about 10. Without its pacing the test fails, with a queue of 6.7 s. |
| `TestOneBridgesFaultFailsNoRead/deaf` | A read took 3.2 s in 2 of 3 runs, with 100 busy threads on its three cores from the fault on. With 30, it took 1.8 s. | The protocol needs 1.7 s of the 2.5 on virtual time, and waits for a processor take more than the rest. | Nothing. Any allowance for the load would loosen it. |
| `reads.test.ts`, for a deaf bridge | [Its own entry](flaky-typescript-reads.md) has the runs. | The same. | Nothing. |

The last two need processors of their own, which CI gives them. Nobody but their author has checked the two new forms.

No test is expected to fail for this entry. What is left shows only on a machine that is short of processor time.
